# A large backlog of pages was thrown away at a failover

**Fixed.** Its reproduction is `large_backlog_is_thrown_away`.

Found by the outside review of `010f926`.

**How it showed.** With a webhook down, a flood took the saved pages past 256 MiB. The next leader called the note damaged, and every rule's waiting pages were lost.

**The cause.** A note was written at any size, but read with the bound of a record.

**The fix.** A note is read at any size. A rule's pages are also bounded in bytes now, as far as its alerts that fire allow.

**The test.** `a_note_of_any_size_that_was_written_can_be_read`.

**What it cost.** Nothing new. A new leader still reads the whole note before it pages, which takes seconds for one that large.

**Review.** The test fails with the fix taken out.
