# A short restart of one site pages for a total that fires `below`

**Fixed.** In [the incident machine](../incidents.md) a missing site keeps its last share of the total for two minutes, and that falls with the rest. The tests are `a_short_restart_of_a_site_pages_nobody_for_a_total_that_fires_below`, `a_short_drop_beside_a_stopped_site_pages_for_a_total_that_fires_below` and `a_total_pages_two_minutes_after_a_site_that_it_needs_has_died`.

The rest of this page is from before that.

Found by a tester of variants of the fixed bugs, on real processes.

**How it showed.** A rule had `count()` with `below` and no `for`. One site was restarted, which took 2 s, and the other sites alone were under the limit. The rule paged as a partial finding, and was SAFE again when the site was back.
On two real sites with windows of 3 and 10 s, 10 of 24 restarts paged at `010f926`, and 18 of 24 at `7b2f9016`. Why the second number is higher was not traced.
The finding is true at its cut, and says that it is on incomplete data. But it breaks [promise O2](../../checks/promises.md), that a rolling upgrade pages nobody.

**The cause.** If the leader takes a cut while the site is down, it goes on without that site long before the lease is over. The missing part counts as none, which takes such a total across.
Whether a cut is taken just then is a matter of timing.

**What was tried.** `47517553` gave a lost site a grace, until 1.2 s after its lease. A cut without that site then started no page for a total that more records could take back over its limit.
Restarts of 2 s no longer paged. Longer ones still did, and so did a second restart within 90 s, one across a change of leader, and a rule whose `for` is shorter than the restart.

**Why it was undone.** A tester who tried to break it found two new bugs on real processes. With one site paused, an outage of 8 s at all the others was never paged, and the rule said meanwhile that it was not across.
That breaks the promise that one paused site hides no crossing. And a key whose finding was held back was answered as not across, on a cut on which it was.
For its first seconds a restart looks just like a paused site beside a real drop, so any such wait can hide a drop that is shorter than the wait. A needless page, which says that its data are incomplete, is the smaller harm.
