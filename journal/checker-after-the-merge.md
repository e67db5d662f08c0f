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
