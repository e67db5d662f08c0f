# A short restart of one site pages for a total that fires `below`

**Open.**

**How it showed.** A rule had `count()` with `below` and no `for`. One site was restarted, which took 2 s, and the other sites alone were under the limit. The rule paged as a partial finding, and was SAFE again when the site was back.
On two real sites with windows of 3 and 10 s, 10 of 24 restarts paged at `010f926`, and 18 of 24 at `7b2f9016`. Why the second number is higher was not traced.
The finding is true at its cut, and says that it is on incomplete data. But it breaks [promise O2](../checks/promises.md), that a rolling upgrade pages nobody.

**The cause.** If the leader takes a cut while the site is down, it goes on without that site long before the lease is over. The missing part counts as none, which takes such a total across.
Whether a cut is taken just then is a matter of timing.

**What was tried.** No fix was built. Only the runbook was changed, which now warns of it.

**What is left to try.** [The guarantees](../docs/guarantees.md) ask for no partial finding while a site is silent and within its lease. So a finding that the missing site's records could undo may wait until that site's lease ends.
`Basis::lacks_records` already asks whether more records could undo a finding. It would need to know that a missing site is within its lease, and the rule must be judged again when that ends.
The cost is that a real drop beside a site that is paused would page up to a lease later, which is 10 s by default. A restart that outlasts the lease would still page.

**Until then,** give such a rule a `for` that is longer than a restart takes. The story `a_for_keeps_a_short_restart_from_paging_for_a_total_that_fires_below` shows that this works.

**The test.** The story `a_short_restart_of_a_site_pages_nobody_for_a_total_that_fires_below` is expected to fail.
