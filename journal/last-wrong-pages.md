# The wrong runs that were left, and why pages stay open

**The problem.** [Seven runs of the simulator](six-wrong-pages.md#what-is-left) were wrong and untraced, and on 180 plans the product had [more false and stuck pages](pages-after-the-rules.md#why-more-pages-were-missed-or-stuck) than `b222729a`.
Each was shrunk where that was possible, and traced with a line for every finding. [The page that waited across a takeover](bugs/key-that-crosses-in-a-takeover-waits-for-an-absent-site.md) has its own file.

## The wrong runs

| Run | At fault | Cause |
|---|---|---|
| `--gaps --sources` 14004019 | The checker | A site was at hand with a growing hole as the page opened, and then went missing with the failure. That is a second departure, and the checker went by the first |
| `--still` 14100020 | The checker | It asked that the page wait for a site with no record of the customer |
| `--clocks` 14102055 | The checker | A new leader judged past ticks with the true sums of a site that had returned. Those had been across for all of `for` |
| `--never-whole` 13000007 | The checker | See [below](#half-of-the-whole) |
| The shrunk 9945012 | The checker | That plan was not kept, but 3 of 24 variations of the saved one fail alike. **Our guess of a tick from within the pause was wrong.** The word is what the last leader had stored, from after the hole |
| `--clocks` 14102078 | The simulator | Its site asks for the time for as long as its guess is wrong. The daemon gives up after 2 s, and by reading it then borrows the leader's |
| `--clocks` 14102044 | **The product** | A lone coordinator first went by a wrong site. It then stepped only as far as two right sites were sure to be, which over a round trip of 190 ms was 186 ms short of its own clock. So no majority ever agreed, and it told the wrong site no time. It now takes its own wall clock if most agree with that. The plan is `step-back-from-a-wrong-time-falls-short` |
| The plan `flooded-region-is-doubted-for-anothers-lost-input`, once the checker knew of stored words | **The product** | A cut that is no later than a site's last word takes its gaps from that word. A stored word lists none, so a new leader's first cut forgot a wiped site's loss, ended its customers' pages, and paged them again 10 s later. A loss from before the cut is now kept |
| `6300402027-still` | Open | The floors of two missing sites were under their true margins. That looks just like a failure at the sites at hand. Nothing new was built, since [the last attempt](pages-after-the-rules.md#what-failed) lost true pages |

The checker's author made the changes to the checker.

### Half of the whole

Rule 4 drops an unseen site's word once the others have halved, if they had half of the whole. The checker asked only that they had as much as that one site, which is the same while one site is away.
With 799 of 800 sites cut off, it would let the draining of the last one take every word away. So the machine stays as it is, and an outage beside the loss of over half of the traffic still waits for `unseen_for`.

## False and stuck pages

`b222729a` has no `--score`, so its side is 2b55bac0, which adds that and the setting `unseen_for`. It drew the plans. Its sites report no holes, and those of the present build have `shippers = "nameless"`.

We traced 2 plans with more false pages than `b222729a`, 6 with more stuck ones, and 8 with more late or missed ones.

| Mark | Cause | |
|---|---|---|
| False | Both are the halving of rule 4. Traffic did halve at the sites at hand, and did not at the unseen one | It stays. Without it, low totals wait two minutes beside any missing site |
| Stuck, in 4 plans | A failing site returns well, and the score's bound falls, or the site leaves again, before it has had a lease of records | It stays. See the last row below |
| Stuck, in 1 | **A site had had its lease of records, and left again.** Its new word was filled with the old failing one, which held the page for as long as it was away | Mended. Its own records are stretched instead, and by no more than they fall short of the old word, so still data change nothing |
| Stuck, in 1 | The customer has no record at the returned site, so nothing can stand in for the word | It stays. See the third row below |
| Missed or late | A site fails anew behind the partition that its page is held for, a rule is new or has just been edited, or a site has a hole | As the manual says |

| The 140 plans from 12100000, which were traced | False | Missed | Late | Repeated | Early | Stuck |
|---|--:|--:|--:|--:|--:|--:|
| `b222729a` | 3 | 46 | 4 | 20 | 20 | 20 |
| Before the mend | 6 | 37 | 12 | 5 | 3 | 27 |
| With it | 6 | 37 | 12 | 5 | 3 | 25 |
| … and a total's site stands for itself with no record of the customer. Not kept | 6 | 37 | 12 | 5 | 4 | 23 |

| 180 fresh plans from 15200000: 90 of `--gaps`, 50 of `--never-whole` and 40 plain ones | False | Missed | Late | Repeated | Early | Stuck |
|---|--:|--:|--:|--:|--:|--:|
| `b222729a` | 11 | 12 | 4 | 31 | 24 | 19 |
| Before the mend, and with it | 6 | **19** | 4 | 11 | 1 | **22** |
| … and 2 s of records in place of a lease. Not kept | 6 | 17 | 4 | 13 | 10 | 17 |

**So the product is still not as good in every count, and the mend gains nothing on the fresh plans.** Over both sets it has 12 false pages to 14, 56 missed to 58, 16 late to 8, 16 repeated to 51, 4 early to 44 and 47 stuck to 39.
Two seconds would bring the stuck pages under those of `b222729a`. But for 5 pages that end sooner, 9 more end while their failure goes on, and it is a new timer.

A rule without keys has a site's sums only from its last cut. While floors prove that it fires, that may be the first cut after the site's return, and the mend then does nothing.

## What failed

We tried to take a new disk's word once its loss has been accepted, and to store it for the next leader. The story that was to show both failed with them too: the leader had no sums of the site from after the loss had left the window.
The first was taken out. The second stays, since stored words are now appraised by the same function as any other, and has no test. That known issue is open.

## What was run

`monitor/pages` has 1,498 lines. Distinct counts had taken it to about 1,530. **It is under 1,500 only because some 35 were moved out**: how counts of distinct values add up, how long a silent key is remembered, and the upkeep of the stored list of sites.

| On | What |
|---|---|
| The final logic | All 694 stories, and the plan of the lost input under three timings |
| The same before the mend of lost input, in a build with switches for the attempts above | `still_data` on five fresh seeds for each of its eight events, with no opening excused: **40 of 40 were clean**. The search of three sites, the tests of clocks, 50 fresh seeds of `--clocks` and 100 of `--gaps --sources`, with none wrong or late |
| That build, or the one with only the mend of takeovers | The saved plans, for four minutes, and those with wrong clocks for one. Neither run finished, and no plan failed in them |
| Nothing | The tests of the fleet on real processes, those of the upgrade among them, and the other scripts of section 13 |

The stories of the takeover, of the edited limit and of the site that was well for a lease were each seen to fail with their mend switched off. The two plans failed before theirs.
