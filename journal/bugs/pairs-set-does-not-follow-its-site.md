# A pair's set did not follow its site

Found by the outside review of a8ed07c0, on real processes.

**How it showed.** A site that had once been a pair on other disks stopped when it was made a pair again. A pair that was retired and added again waited for its dead member. A tester found that a new pair in a forked fleet waited for the original's disks.

**The cause.** The store kept a set for good, under an id that a site loses when it is retired.

**The fix.** The set moves to the new id in the commit that adds the site, and is removed once a lone site speaks for the site. A fork has no sets.
Removing the set was not enough: a former member that had kept its disk brought the old set back, and took the lead from the lone site. So a lone site that becomes a member while it runs takes no set from its partner, and the leader prefers its first set to an idle member's old one.

**The test.** `pairs::sets`, and `a_fork_knows_no_disk_of_the_originals_pairs`.
