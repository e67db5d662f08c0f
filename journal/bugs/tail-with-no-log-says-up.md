# A `tail` whose log was gone said that it was up

**Fixed.** Found by a tester of the connectors, with the case `nolog`.

**How it showed.** A log was removed while its server wrote to it, and `tail` was restarted. A lease later the rule was SAFE, while that server failed every request.

**The cause.** No file gave no lines, which passed for having caught up.

**The fix.** After 2 s with neither a file at the path nor a line, the log counts as one that cannot be read.

**The test** is `a_rule_is_not_safe_when_lines_are_gone_or_the_log_cannot_be_read`. It had required SAFE while the log was missing. It now loses its lines by emptying the log, and then requires a `tail` with no log to be down.

**The cost.** If a rotation makes no new log until the next line, the site is UNCERTAIN in between.
