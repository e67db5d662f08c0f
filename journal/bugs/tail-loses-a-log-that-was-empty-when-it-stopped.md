# `tail` loses a log that was empty when it stopped

**Open.** Found by a tester of the fixes, with the script `tail_loses_a_log_that_was_empty_when_it_stopped`.

**How it shows.** Under logrotate's `create`, `compress` and `olddir`, `tail` is stopped while the log is empty. 100 lines come, and the log is rotated. They are never sent, even with `--olddir`, and the rule is SAFE. [The fix for `olddir`](tail-loses-lines-that-logrotate-puts-elsewhere.md) left this case.

**Cause, by reading.** `tail/chain/search.rs` learns how rotations are named only from a file that holds its cursor, which an empty one cannot show. The usual names in an `--olddir` could count as rotations at once.

No fix has been tried yet, and no test shows it.
