# A backup remembered a site as dead, and its next absence paged at once

**Fixed.**

**Found by** a tester of the operator's tools, with `backup_remembers_a_dead_site_and_pages`.

**How it showed.** A site was down as a backup was taken, and was 4 s late after the restore. A total that fires `below` paged.

**Cause.** The leader took both absences for one, whose two minutes were long over.

**Fix.** Once a restore is proved, every absence counts from the start of the term.

**Test.** `a_site_that_was_down_at_the_backup_and_is_late_after_the_restore_pages_nobody`.

**Cost.** A site that has been dead all along gets two more minutes. After a long stop on an intact store, which no site can witness, an absence still counts from before the stop.
