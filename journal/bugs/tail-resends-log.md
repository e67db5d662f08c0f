# `tail` counts a whole log twice after a power loss, or after `sed -i`

**Fixed.** This covers `tail_resends_log`, also with `replaced`.

Found by the outside review of `010f926`.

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

[A log that has lost all of those lines](tail-loses-its-place.md) needed more.

**The tests** are in `crates/connectors/src/tail/tests/mod.rs`, from `a_log_that_lost_its_end_goes_on_with_the_new_lines_however_many_came_before_the_start` to
`a_new_log_whose_lines_are_like_the_old_ones_is_no_copy`.

**The cost.** One more fsync for each batch, on the log's disk. The state file grows by about 11 kB for each file that is being written.
The new fields are optional, so the earlier release's state is read.

**Review.** Five kinds of log were still sent again. Each now has a test in `tail/tests/edits.rs`, which failed first.

- Where lines repeat, the remembered ones were found long before their own place: 8,896 lines were counted of 5,020. `tail` now goes on after their last run before its old offset.
- Such a log was taken for a new one when a copy without one of its lines replaced it. Its first 4 KiB now show that it is a copy.
- An edit that rewrote every second or fifth line left no eight alike in a row. Lines now also match by being in their places.
- A slow `cp backup access.log` was seen half done, and the rest was taken for new. Lines that come back are now passed over. If a running `tail` finds all of its remembered lines gone,
  it waits until the file has been still for a second, and for 10 s at most. That wait is the cost.
- A log that lost its first lines and was then rotated, all while `tail` was down, was not looked for among the rotations.

With those mended, a real `tail`, running or stopped, counted each of 100,200 lines once through 14 uses of `sed -i`, `cp`, `tail -n`, `grep -v`, `truncate` and rotation.
