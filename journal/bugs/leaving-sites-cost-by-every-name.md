# Each site that left cost the leader a row for every name that it knew

**Fixed**, but that this was all of the collapse is likely, and not shown. Found by a run of 800 real sites with 100,000 customers, which collapsed twice in two at f9bd6531.

**How it showed.** The machine stalled for a second, and 478 sites went missing. The leader then used 3.5 cores for 20 s and read no report. One keyed rule had no status for 15 s, and the other for longer.

**Cause.** A site's last word has a row of zeros for each key with an alert that it had no records of. The leader made one for every key whose name it knew.
But it asks for the name of each open key ahead, and keeps that for 20 rounds. Some 400 calm keys opened each second, so by calculation the slow rule knew 58,000 names, and 478 words had 28 million rows.
Nothing is decoded until all words are taken down, and a site that leaves again costs as much again.

**Fix.** Beyond 256 names, only the keys that the kernel has been given get such a row.

Each row below is one run on 32 cores that other work shared. After 170 s of hovering values, 480 sites were paused for 2.5 s.

| Build | The machine was busy | The leader's most cores | The rule with no `for` had no status for |
|---|--:|--:|--:|
| 327063e8 | 88% | 4.3 | 1.8 s |
| 91ee02aa, with the fix | 100% | 1.8 | 0.4 s |
| The same, with three more pauses of 3.2 s, a second apart | 100% | 1.7 | 1.8 s |

The second run broke no promise. The first had 39 polls that were UNCERTAIN on a healthy fleet, but it did not collapse. Nor did one that paused the sites after only 45 s.

**Cost.** In a large rule, a calm key that was only named ahead is like any other calm key once its site is away: the leader no longer knows that the site had no records of it.

**Test.** `a_site_that_leaves_costs_nothing_for_the_calm_keys_that_it_never_had` counts 23,122 bytes without the fix, where 465 will do.

**A lead.** Keys with too few records for a floor stay pushed, and a site keeps a row of zeros for each for one or two hours. So the book grew by 17,000 statements a second throughout, to 3.9 million.
Each departure still costs by those. [They are now bounded](rows-of-zeros-outgrow-the-book.md).
