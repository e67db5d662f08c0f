# An incident that ends just after a restore resolves up to 2 s late at Alertmanager

**Fixed** by [the pager's cells](../pager-cells.md): no page is adopted.

The rest of this page describes the bug as it stood at `b222729a`.

Found by a developer of the judges, with `checks/operations.py --seed 8101 --trial restored-store --trial lone-restored-store`.

**How it shows.** A key was found again after a restore, and recovered 0.4 s later. The webhook had the resolution at once. Alertmanager had it 2 s after the finding, which was up to 0.4 s past that check's deadline, and within the lease that a resolution is allowed.

**Cause,** from those times and from reading. Every new incident is shown for 2 s before it may resolve, even one that has adopted the id of a page which Alertmanager holds.

**What was weighed.** An adopted page could resolve at once. But a listing does not show that anybody was notified: the replica may have been standing by, or may restart. A missed page is worse than this delay, so nothing was changed.

**Test.** `an_adopted_page_resolves_as_soon_as_its_incident_ends` is expected to fail.
