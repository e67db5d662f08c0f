# `tail` lost a log that was empty when it stopped

**Fixed.** Found by a tester of the fixes, with the script `tail_loses_a_log_that_was_empty_when_it_stopped`.

**How it showed.** Under logrotate's `create`, `compress` and `olddir`, `tail` was stopped while the log was empty. 100 lines came, and the log was rotated. They were never sent, and the rule was SAFE.

**The cause.** It learned how rotations are named only from a file that held its cursor, or from a renamed one that had not yet been compressed.

**The fix.** It learns the name of a deleted file too. After a stop with an empty log, the usual names count in an `--olddir`, and in a directory within the log's if the log was renamed.
If the file is found nowhere, the site is told of a loss.

**The tests** are `a_log_that_was_empty_at_a_stop_is_found_in_its_olddir_or_is_a_loss` and `a_name_is_learned_from_a_rotation_that_is_compressed_at_once`.

**The cost.** An empty log that is replaced during a stop makes the site's rules UNCERTAIN for a lease, even if it never had a line.
