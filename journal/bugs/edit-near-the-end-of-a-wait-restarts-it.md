# An edit in the last seconds of a key's wait can start that wait again

**Fixed.** Both seeds, 960077537 and 770104302, *lower* `max_groups`. A site then threw away the tables of its last judged ticks, however few keys they had, so the wait lacked a finding and lapsed.
It now keeps each table that fits the new bounds. The plans `edit-near-the-end-of-a-wait-restarts-it` and `770104302-shrunk` pass under 300 timings each.
A site that has more keys than the new bound still says `filling` for those ticks.

## Before that

Found by a sweep of the simulator.

**How it shows.** In seed 960077537, a key had been across for 48 s of a `for` of 50 s when its rule's `max_groups` was edited. No node failed. The rule was `filling` for a second, and the key's wait was then dropped,
although every finding had been across. That puts its page off by 49 s. The contract says that a wait survives such an edit. The site was 200 ms away, and 4 of 12 timings fail.

**The cause** is not known. It has not been tried on real processes.
