# `audit` called the end of a region's alert forged

**Fixed.**

Found by the outside review of `010f926`.

**How it showed.** A region's only site was retired. Its group was SAFE on the stream and UNCERTAIN in a poll, under one epoch, and `audit` said that the logs contradict it (`audit_contradicts_ended_group`).

**The cause.** The leader resolves such an alert on a cut of no site, with no value. `audit` compared that with a sum of nothing, which is 0. A poll answered `no_sites` with the epoch of that change.

**The fix.** `audit` accepts a group's SAFE that has no site and claims no value. For a group of site labels, the leader follows it with an UNCERTAIN (`no_sites`) of its own epoch.

**The test.** `a_group_that_has_lost_its_sites_is_not_contradicted_by_a_count_of_nothing`, and the story `a_region_that_has_lost_its_sites_is_resolved_and_then_uncertain`.

**What it cost.** One more change for each such region.

**Review.** A region that was calm got no change when it lost its sites, so its last epoch was still SAFE on the stream and UNCERTAIN in a poll. It now gets the UNCERTAIN too
(`a_calm_region_that_has_lost_its_sites_is_not_left_safe`).
