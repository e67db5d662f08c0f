# A `tail` whose log was gone said that it was up

**Fixed.** Found by a tester of the connectors, with the case `nolog`.

**How it showed.** A log was removed while its server wrote to it, and `tail` was restarted. A lease later the rule was SAFE, while that server failed every request.

**The cause.** No file gave no lines, which passed for having caught up.

**The fix.** If there is no file at the path, and the last one is no longer followed, then after 2 s the log counts as one that cannot be read.

**What failed.** The first fix went by the path alone, so a quiet log that was only renamed blinded its site. A tester of the fixes showed that with `renamed-quiet-log-blinds-its-site`.
`a_log_that_was_renamed_is_still_there_and_one_that_was_removed_during_a_stop_is_not` tests it.

**The test** is `a_rule_is_not_safe_when_lines_are_gone_or_the_log_cannot_be_read`. It had required SAFE while the log was missing. It now loses its lines by emptying the log, and then requires a `tail` with no log to be down.

**The cost.** If a rotation removes or compresses the log and makes no new one, the site is UNCERTAIN from a minute later until there is one.
