# A restore dropped the pages that were waiting

**Fixed.** It had been a choice of [the pager's design](../pager-cells.md), which the outside review of a8ed07c0 counted as a lost page.

**How it showed.** A receiver was down while an incident opened, and the store was restored. The receiver got only the resolution, and a count in `SafezoneMissedIncidents`.

**Cause.** Two histories give the same backup: its waiting pages were delivered later, or never were. The pager assumed the first.

**Fix.** It assumes the second, which pages. They are sent, and resolve as other pages of an earlier generation do.

**Cost.** If they had been delivered, each comes once more, perhaps after its resolution.

**Tests.** `the_pages_that_wait_at_a_restore_fire_and_then_resolve` replaces one that demanded the summary. The random test of the pager now allows one more page for each restore at which that very page was waiting for that receiver by the restored cells, and no other. Its id may differ only if the restore lost an edit. A tester who had not written this checked it, and those two conditions are theirs.
