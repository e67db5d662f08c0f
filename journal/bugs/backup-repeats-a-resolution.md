# A resolution that was waiting in a backup ended a later incident

**Fixed.** In [a generation](../generations.md) the pages that wait in a backup never fire: `the_pages_that_wait_in_a_backup_are_counted_in_a_summary_and_never_fire`. A restore that no disk witnesses counts as a long stop.

## Before that

Found by the outside check in `checks/`.

**How it showed.** The store was backed up while a webhook refused pages, so the backup held an incident's firing and its resolution. Those were delivered, and the rule fired again. All coordinators were then started on the backup.
The webhook got the old resolution during the new incident, and was paged again just after. The outside check found it, with `checks/promises.py` in its ambushes at seed 5101.

**The cause.** After a cold start nothing shows that the store is a backup, so the pages that waited in it were sent as they were.

**The fix.** After a cold start, a resolution that has been waiting from before is withheld, and is dropped if its alert fires.

**The test.** `a_resolution_that_waits_in_a_backup_does_not_end_a_later_incident`.

**What it cost.** If the store was no backup, a receiver that had not yet been told of an incident's end hears two firings with no resolution between them. It holds the alert open, which is right.

**What is left.** The firing page from the backup is still repeated, with its old `id`, and so is a resolution once its alert is SAFE. They cannot be told from pages that were never delivered, and dropping them would lose those.
`the_pages_that_wait_in_a_backup_come_once` is expected to fail.

**Review.** As first written, it [let the resolution go while the rule was UNCERTAIN](backup-resolves-while-uncertain.md), and [dropped resolutions after a mere restart](restart-drops-a-waiting-resolution.md). Both are fixed.
