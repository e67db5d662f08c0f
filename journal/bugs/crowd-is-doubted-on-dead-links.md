# A keyed rule is UNCERTAIN for a moment when the leader loses its direct links as a site is added

**Fixed.**

Found by a sweep of the simulator.

**How it shows.** In seed 950424199 the leader is cut off from all eight sites, which the standbys still reach, just as a site is added. A standby then restarts. A rule with hundreds of keys is UNCERTAIN with `missing_sites` for up to 0.5 s too long.

**The cause.** The query with the keys' names was lost on the dead links. [The bound on repeated orders](repeated-orders-jam-a-narrow-line.md) let only four sites have it again at once. The others could have it after 1.4 s, with their next probe.
But while something large is under way, a site is probed only after 0.35 s of silence. These sites kept speaking, as one link came back and another timed out, so the query was repeated some 0.8 s later than it could have been.

**The fix.** A site is also probed when its large order is due to be repeated, if its answer is still awaited and it has announced no part of that rule.

**The cost.** Such an order is repeated after 1.4 s, where it used to be at the site's next silence after that. It is still repeated at most once in 1.4 s.

**The test.** The plan `crowd-is-doubted-when-the-leader-loses-its-direct-links`. It failed under 9 of 30 timings, and now under none.

**Other plans.** The dice of [the flooded leader](state-outgrows-the-line.md) have moved, so two of its known failures pass under their one timing, although that bug is still open. On the narrower line 2 of 30 timings failed before, and 1 of 30 does now.
In both builds one of those is some 50 ms late beyond a lease, which the checker calls wrong. That timing is saved as the known failure `flooded-leader-is-late-past-a-lease`.
