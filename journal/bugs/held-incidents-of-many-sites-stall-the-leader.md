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

**What is left to try.** Most absent sites have no sums of a given key. Listing each key's stand-ins once for a round would make its cost follow those, and not the fleet.

**Test.** `a_storms_round_that_lacks_most_sites_is_not_judged_to_its_end_once_they_are_back`.
`a_key_costs_nothing_for_the_absent_sites_that_never_had_it` counts the work that a step is charged, and is expected to fail. There was no time for that list, which a dozen passes of the incident machine would have to follow.
