# A restart, or 2 s without a leader, dropped a resolution that was waiting

**Fixed.** It came with [the fix for a backup's resolution](backup-repeats-a-resolution.md), and was never released.

Found by the outside check in `checks/`.

**How it showed.** `checks/promises.py --trial lone-ambushes --seed 5101` found no page for a recovery. A webhook is down while an alert resolves and fires again. A lone coordinator then restarts, or etcd is away for 2 s. The store is intact, but the resolution was dropped, so a page was lost.

**The cause.** Every cold start, and every spell without a leader, was taken for a possible restore.

**The fix.** A coordinator that was running when the checkpoint's term was still going on would have noticed the store going backward, so it doubts no resolution.
And while a webhook fails, the leader saves its progress with the time, at most once a second. A store that says that the page still waited within the last 10 s is taken for no backup.

**The test.** `a_restart_loses_no_resolution_that_was_waiting`, `an_outage_of_the_store_loses_no_resolution_that_was_waiting` and `the_store_says_until_when_a_page_has_been_failing`.

**What it cost.** A small write every second or two while a webhook fails, and a new field in that note. The test of the earlier fix now lets its backup age by 11 s, since a younger one is believed unless [the sites know better](long-stop-looks-like-a-backup.md).

**Review.** The time in that note [could make a backup look new](second-leader-trusts-a-backup.md) to a second leader, which is fixed.
