# The checker and the black-box judges, read against the rules again

**The problem.** Five lines of work had been merged and had never run together. The machine's author had loosened the checker with no second reader, and the checker accepted [a page that waited for an absent site](bugs/key-that-crosses-in-a-takeover-waits-for-an-absent-site.md).
Every saved plan and every seed of CI passed on the merged code as it was.

## The second reading

| Change | Verdict |
|---|---|
| `may_recover_unseen` looks back by `keep_firing_for` | Sound. It still asks that the value was back for that long |
| The search's model ends an explanation at a doubling | Sound. It is rule 4, for three sites |
| `may_worsen_at` allows a page after a doubling | Half of rule 4: it never demanded one. It also measures from the best value since the crossing, as it cannot know which tick was cut first |

## What the checker now demands

| It demands a page | Why it had not |
|---|---|
| Once any leader has found the other sites calm without the absent one | It trusted no finding until the site's lease was over, though the leader had missed the site long before |
| Once the others have doubled their value, while no site came or went, with no takeover or edit. Distinct counts are left out | Nothing asked |
| As a new page only if the seen value, too, is across without the sites that the old one is held for | It asked that only of the filled value |

The first two each have a story that fails without them. The third has only its opposite, the plan `held-page-goes-on-beside-a-failing-last-word`.

## Where it asked for too much

Each of these has a saved plan, which the checker called wrong before.

| Plan | What the checker had missed |
|---|---|
| `site-with-a-hole-goes-missing-with-the-failure` | A site that goes missing while it has a hole leaves again, for rules 3 and 6 |
| `bystander-leaves-as-others-return` | It left out all sites that had moved lately, or none. A site is a bystander if the value is back without some of them |
| `new-leader-judges-a-wait-by-a-returned-site` | A new leader may judge a key's past ticks by true sums |
| `few-sites-halve-beside-many-last-words` | The sites that halve a total must have had half of all of it, and not just more than one absent site |
| `new-leader-has-a-word-from-after-a-hole` | The store goes on getting the sums of a site with a hole |
| `held-page-goes-on-beside-a-failing-last-word` | The last row of the table above |
| `old-disk-that-lost-nothing-gets-a-new-id` | Such a log is renamed too |
| `6300403033-still`, under a new timing | Maintenance does not give up a site that is on its way back |

Allowing words from after a hole also made the checker believe a word that it had doubted, and it then saw a new leader end a page early. The product had done so before, and [that is mended](last-wrong-pages.md#the-wrong-runs).
The machine's author diagnosed five of these plans. The checker's changes for them have had no second reader.

Four known failures pass under their own timings. `--unmark` found three of them failing again, under timings 29, 29 and 95, and `6300402027-still` was known to fail under others. All keep their marks.

## Fresh seeds

**3,700 were run, and 15 were wrong as they first came out.** The aim was 5,000 of each kind with none wrong, which would take about 40 hours of one core. `--large` was not swept.

| Seeds | Product | Kinds | Wrong |
|---|---|---|--:|
| 100 of each, from 20000000 | As merged | Plain, `--dense`, `--gaps`, `--gaps --sources`, `--still`, `--never-whole`, `--rolling`, `--successions`, `--tables`, `--restores`, `--clocks`, `--backlogs --sources`, `--checkpoints`, `--pairs`, `--distinct` | 6, and one late |
| 150 of each, from 21000000 | With 42914d27 | Plain, `--gaps`, `--dense --sources`, `--never-whole --sources` | 5 |
| 100 of each, from 23000000 | 89b6f889 | Those of the first row but for `--gaps` alone, with `--backlogs` in place of `--backlogs --sources`, and `--queries` and `--crowded` | 4 |

Five now pass. 20000082 and 20005015 were the checker's. 20014006 and 20014081 were faults of distinct counts, and 21000102 has passed since the mend of the early end. These are the rest:

| Seed | What happens | What is known |
|---|---|---|
| `--still` 20002028, 23008015 | A calm customer pages | The first is [a small floor](bugs/pages-still-open-or-end-on-still-data.md). The second was not traced |
| `--never-whole --sources` 21003031 | A low total pages beside a missing site's word | The checker's, and since mended. It left a site out of a halving for a hole that had left the window |
| `--dense --sources` 21000003, `--tables` 23007098 | A page opens although the filled value is not across | Both keep, when shrunk, a site that lies about its term. Not traced |
| `--dense --sources` 21000145, 21000147 | The same | A site has a growing hole of some of its records. Not traced |
| `--backlogs` 23010041 | The same, 0.2 s before the whole value pages too | All sites return one by one. Not traced |
| `--backlogs --sources` 20011045 | A page is held 6 s too long, for a site that turns its records away | The machine takes that site for one that took the failure, and the checker does not. Not settled |
| `--clocks` 23009024 | A firing rule is edited to group by a label that no site has, and its old page stays open | Not traced |
| `--backlogs --sources` 20011083 | A page is 2 s late under a comparison of windows | Not traced |

Outside these sweeps, `--distinct --dense` 7629 has customers SAFE for 0.5 s beside their open pages, as a wiped site's loss leaves the window. It fails under `count()` too, and was not traced.

## The score

`b222729a`, as 2b55bac0, drew and played 800 fresh plans with 9,229 failures. 89b6f889 played them with `shippers = "nameless"`. Each cell has the old count and then the new.

| Plans | False | Missed | Late | Repeated | Early | Stuck |
|---|--:|--:|--:|--:|--:|--:|
| 400 of `--gaps`, from 22100000 | 11, 5 | 27, **47** | 33, **46** | 58, 6 | 84, 8 | 60, **82** |
| 200 of `--never-whole`, from 22101000 | 5, 5 | 87, **98** | 6, 5 | 20, 4 | 12, 2 | 39, **46** |
| 200 plain, from 22102000 | 21, **34** | 7, **16** | 1, **3** | 11, **13** | 7, **10** | 42, 40 |
| All | 37, **44** | 121, **161** | 40, **54** | 89, 23 | 103, 20 | 141, **168** |

**The nine rules repeat and end early far fewer pages, and are worse in the other four counts.** These plans were not traced. [Earlier ones were](last-wrong-pages.md#false-and-stuck-pages).

| Count | Plans that are worse, and better | The worst |
|---|---|---|
| False | 4, 8 | 22102088 has 11 more, after the store has stalled for 20 s while a site was away |
| Missed | 25, 7 | 22102047 has 8 more, and `--gaps` 22100121 and `--never-whole` 22101013 have 6 |
| Stuck | 30, 23 | `--gaps` 22100208 has 7 more, and 22100125 and 22100391 have 6 |

## The black-box checks

| Check | Runs | Failed |
|---|--:|--:|
| `promises.py --short` | 43 | 1 |
| The same with nine absences of sites in place of its eight episodes | 24 | 1 |
| `week.py --seconds 100` | 7 | 0 |

Only 19 of those runs were of 89b6f889.

One failure was the judge's. A restarted site returned 0.9 s after a tick and before that tick was cut. The status began its `for` there, and the page, which fills the site's hole, began 1.5 s later.
The judge took every tick but the last to be cut as it ends. It now allows for the rule's time to judge, and that change has had a second reader.

The other run had idle priority on a machine with nine times as many busy threads as cores, and its disk stalled 170 times, for up to 2.2 s. No replica answered for 30 s, and pages came up to 16 s late. The judges were not changed for it.

`unseen.py` still looks for an excuse, and does not follow the nine rules. It has no clause for a key that the first cut explains, or for a floor, and no run needed one.
