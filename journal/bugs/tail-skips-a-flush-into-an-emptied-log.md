# After a log was emptied, `tail` skipped a worker's buffered lines

Found by a tester.

**How it showed.** nginx had two workers with buffers. After `: > access.log`, one flushed 200 errors that were older than the other's last line. They were skipped as sent, and the rule stayed SAFE.

**The cause.** After a break, every line that is dated before the last one sent was taken for one that an edit had kept.

**The fix.** An edit leaves some line as it was, or the time of the log's first line. If the very same file begins with neither, and at most five minutes before the last line, its lines are new.

**The cost.** An edit in place that both cuts a log to its last five minutes and changes every line is sent again.

**The test** is `a_flush_into_a_log_that_has_just_been_emptied_is_sent`.
