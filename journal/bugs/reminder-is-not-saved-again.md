# A site that could not save a reminder did not try again

**Fixed.**

Found by reading. Who read it was not recorded.

**How it showed.** By reading. A site whose disk was full for a moment had no [reminder](reminders-are-lost.md) after its next restart, however much later that came.

**The cause.** The save was tried once, and a leader sends nothing more while the site has the right reminder in its memory.

**The fix.** The site tries again each second, as it does for its rules, until that reminder or a later one is on disk.

**The test.** `a_reminder_that_could_not_be_saved_is_saved_once_the_disk_allows`.

**The cost.** One more error in the log each second while the disk is full.
