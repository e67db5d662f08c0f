# A short restart of one site pages for a total that fires `below`

**Open.** It is fixed for a rule with no `for` and a restart of about 2 s. The cases under "What is left" still page.

Found by a tester of variants of the fixed bugs, on real processes.

**How it showed.** A rule had `count()` with `below` and no `for`. One site was restarted, which took 2 s, and the other sites alone were under the limit. The rule paged as a partial finding, and was SAFE again when the site was back.
On two real sites with windows of 3 and 10 s, 10 of 24 restarts paged at `010f926`, and 18 of 24 at `7b2f9016`. Why the second number is higher was not traced.
The finding is true at its cut, and says that it is on incomplete data. But it breaks [promise O2](../checks/promises.md), that a rolling upgrade pages nobody.

**The cause.** If the leader takes a cut while the site is down, it goes on without that site long before the lease is over. The missing part counts as none, which takes such a total across.
Whether a cut is taken just then is a matter of timing.

**The fix.** [The guarantees](../docs/guarantees.md#when-an-answer-may-be-late) ask for no partial finding until 3 s after a silent site is heard again or its lease ends. No word of them has changed.
A site that is lost now has a grace, which ends 1.2 s after its lease would have, or 1.4 s after it is heard again if that is sooner.
A cut without that site does not start a page for a total that more records could take back over its limit. The rule is UNCERTAIN as before, and is cut again when the grace ends.
Means, shares, a count that fires `above`, and alerts that have already paged are judged as before.

Sites cannot hold a page off for long. One that is lost twice in 90 s gets no grace the second time, and while several are away in turn, the grace of the first ends it for all.

**What failed.** A grace that ended with the lease still paged in 3 of the story's 20 restarts. A calm site speaks every 9 s, so one that stops just before its heartbeat has only a second of its lease left.

**The cost.** A real drop beside a site that has just stopped pages up to a lease and 1.2 s after that site was last heard, where it could page within 3 s of the drop.

**What is left.** These still page, and a `for` that is longer than a restart takes prevents each:

- A restart that outlasts the grace. That is 2.2 s at least and 11.2 s at most, with the default lease.
- A second restart of the same site within 90 s, or one during which the leader changes, since a new leader knows of no grace.
- A rule whose `for` is shorter than the restart. A withheld finding leaves nothing to keep a wait going by, and a wait must go on through missing sites, so rules with `for` were left alone.

**The tests.** `a_short_restart_of_a_site_pages_nobody_for_a_total_that_fires_below` and `a_key_whose_total_fires_below_waits_for_a_restart_and_no_longer_than_the_lease` fail without the fix.
`a_total_that_fires_below_pages_once_the_lease_of_a_stopped_site_has_ended` holds the deadline, and `a_for_keeps_a_short_restart_from_paging_for_a_total_that_fires_below` shows the way round.
`a_short_restart_pages_nobody_for_a_total_whose_for_is_shorter_still` is expected to fail.
