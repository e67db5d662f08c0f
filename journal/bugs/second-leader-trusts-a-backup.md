# A second leader could take a backup for a restart, and resolve a page during its incident

**Fixed.** It came with [the fix for restarts](restart-drops-a-waiting-resolution.md), and was never released.

Found by a reviewer who tried to break the fix for [a restart that dropped a resolution](restart-drops-a-waiting-resolution.md).

**How it showed.** By attacking that fix. The first leader after a restore withheld a resolution that was waiting in the backup, delivered another page, and was lost before its first checkpoint. The next leader sent the resolution.

**The cause.** The record of that delivery said that the resolution had been waiting just now, and only a checkpoint says that it is withheld. In a storm, the first could be minutes away.

**The fix.** After a cold start, those records keep the time that the leader found in them until it has saved a checkpoint, which it does at once.

**The test.** `a_backup_is_doubted_by_a_second_leader_too`.
