# `tail` missed a log that came and was rotated while it was down

Found by a tester.

**How it showed.** Under `*.log`, `new.log` got 50 errors and became `new.log.1`, with logrotate's `nocreate`, while `tail` was stopped. They were never sent, and left no hole.

**The cause.** Only a file that matched began a log. When `new.log` came again, its rotation was older than that.

**The fix.** A rotation of a name that matches stands for that log.

**The test** is `a_log_that_comes_and_is_rotated_during_a_stop_is_read`.
