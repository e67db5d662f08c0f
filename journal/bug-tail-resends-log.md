# `tail` counts a whole log twice after a power loss, or after `sed -i`

**Fixed.** This covers `tail_resends_log`, also with `replaced`.

**How it showed.** 1,000 lines were sent, the log came back 100 lines shorter, and the other 900 were counted again. `count()` paged.

**The cause.** `tail` synced its own state, and nobody synced the log, so the state could be ahead of it. A file that did not hold
all that a cursor had seen was taken for a new log, and so was any new inode. A log that had lost its end and *grown past the old offset*
before `tail` started passed for intact, and its new lines were skipped in silence.

**The fix.**

- `tail` syncs the log before it saves a batch's extent.
- A cursor has a hash of the last bytes that it saw, which notices a changed end, and a hash of each of its last 1,024 lines (`trail.rs`).
  Where the offset no longer holds, it goes on after the last of those lines that the file has. What is left of a batch in flight keeps its number.
- A file that becomes the log is first compared with the followed ones. The replaced file is still followed, since the server writes on to it.
- A cursor is kept while the log is empty, as it is for a moment under `cp backup access.log`.

Lines without times repeat, so a new log is taken for a copy by its lines only if most of them differ from each other.

**What it cannot know.** If a disk that ignores the sync loses over 1,024 sent lines, `tail` warns and goes on at the old offset or
the file's end, whichever comes first. A file in which *every* line has been rewritten shares nothing with the old one, and is a new log.

**The tests** are in `crates/site/src/tail/tests.rs`, from `a_log_that_lost_its_end_goes_on_with_the_new_lines_however_many_came_before_the_start` to
`a_new_log_whose_lines_are_like_the_old_ones_is_no_copy`.

**The cost.** One more fsync for each batch, on the log's disk. The state file grows by about 11 kB for each file that is being written.
The new fields are optional, so the earlier release's state is read.
