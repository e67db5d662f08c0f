# A full disk and a restart made a site drop its checkpoint

**Fixed.** The checkpoint is renewed at once, and an old one is still used.

Found by the outside review of ff81bee6, as `full_disk_and_restart_forget_a_silent_key`.

**How it showed.** The disk was full for one batch, and the site restarted ten seconds later. It forgot a silent key, which never paged.

**The cause.** A full disk removed segments that were newer than the checkpoint. Nothing made a new checkpoint due, and a start discarded one that the log did not continue.

**The fix.** Segments that a checkpoint has go first. If others must go, a checkpoint is due at once, and is saved at a stop. After a kill, or a start that itself must make room, the old checkpoint is used, and what lay between is a `short_log` gap. That keeps long windows' sums too.

**The test.** `a_silent_key_outlives_a_full_disk_that_took_the_batches_after_its_checkpoint`.

**The cost.** A full disk may refuse one more batch before it has room, and such a stop waits for the checkpoint.

**What was weighed.** Never removing what no checkpoint has would leave a site stuck, since a checkpoint needs room too.
