# Held incidents of many sites stall the leader

**Open.** The leader now keeps its office and the rule recovers by itself, but pages are still late. Found by the outside review of ff81bee6, as `held_incidents_of_many_sites_stall_the_leader`.

**How it showed.** 6,000 customers fired, and 680 of 800 sites were paused for 8 s. Their rule had no status for 181 s, and the lead changed 20 times.

**Cause.** To judge a key takes several passes over the absent sites and over its holders, which is about 2 ms here. A step was charged only for the sites that were missing, so nothing bounded it once they were back.

**What has been done.** A key is charged for its holders too. An overdue round that lacks most sites is not judged to its end once they are all back.
Each row is one run with all 800 sites on six cores.

| | FIRING again after | A new failure paged after | Terms | The cores were busy |
|---|--:|--:|--:|--:|
| With the charge | 12.2 s | 9.1 s | 1 | 52% |
| … and with sorted lists of holders | 13.1 s | 10.0 s | 1 | 67% |
| With the charge, and the round giving way | 9.8 s | 6.6 s | 1 | 100% |

**Under the nine rules** one key's finding takes 0.2 ms beside 680 absent sites, and 0.001 ms beside one. That was the machine alone, in the development build, with 6,000 keys and 300 of them in each site's word.
The plan had been to list each key's last words once for a round. A profile puts the search for those at under a tenth of the time, so that was not built. Three fifths go to looking up the sites in the key's own two lists, since rule 6 makes all 680 take the failure together.

**Since then** a key that crosses or waits needs [no look at the sites that were away already](../holes-and-last-words.md), and a site in a key's lists is found by its id, with no search. A key that recovers as 680 sites leave still lists them all.

**What is left to try.** Keeping one list for all keys that the same sites left, or counting as takers only the sites that had the key. The second changes rule 6. The run with 800 processes has not been repeated.

**Test.** `a_storms_round_that_lacks_most_sites_is_not_judged_to_its_end_once_they_are_back`.
`a_key_costs_nothing_for_the_absent_sites_that_never_had_it` counts the work that a step is charged.
