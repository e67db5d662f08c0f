# `tail` left out the first lines of a new log after a burst of retries

**Fixed.** It came with [`tail` finding its place in a copy](tail-loses-its-place.md), and was in no release.

Found by a tester of the clients and connectors, on real processes.

**How it showed.** A log in the combined format was rotated, by renaming or by `copytruncate`, in the second in which one client retried a failing request 30 times.
Of 4,030 lines the site took 4,015, and a rule with a limit of 25 errors stayed SAFE. There was no warning.

**The cause.** `tail` took a new log for an edited copy of the old one if it had eight of the old one's last lines in a row. Times are in whole seconds, so the retries were all the same line, and it counted eight times over.

**The fix.** A file that begins otherwise than the old log is a copy only if it has, in their order, eight lines that came just once among the old log's last 1,024, or if all of its lines up to the place are such.
A line that has come twice is no evidence, since it may come again.

**The cost.** If someone trims a log so far that little but recurring lines are left of its last 1,024, those count twice. A new log that begins with more retries leaves the very same file.

**The tests.** `a_rotation_loses_no_line_of_a_burst_of_retries` fails without the fix. `a_trimmed_copy_of_a_log_that_ends_in_a_burst_of_retries_is_not_sent_again` shows that a copy still doubles nothing.

This test of a copy was too strict, and [has been replaced](tail-resends-trimmed-log-of-paired-probes.md).
