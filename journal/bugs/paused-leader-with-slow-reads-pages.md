# A leader whose own reads were slow could page after a pause in which it was replaced

**Fixed.** It came with the fixes for [a slow store](slow-etcd-disk-stops-statuses.md) and for [floods](firing-flood-delays-other-pages.md) together, and was never released.

Found by reading. Who read it was not recorded.

**How it showed.** By reading them. The first lets a read of the store stand for up to 1.65 s, since a standby would be slow too. But the store may be slow for the leader alone, and a standby then takes over in half a second.
The second lets a leader page with no read lease. So one that woke from a pause of a second could send a page with a lower epoch than its successor's, before it had heard of that one.

**The fix.** The longer limit counts only if the leader has been running ever since the read began. After a pause of 250 ms it reads again.

**The test.** `a_leader_whose_own_reads_are_slow_sends_nothing_after_a_pause_in_which_it_was_replaced`.
