# `tail` lost whole files of a log that is not appended to

**Fixed.** A tester of the connectors saw it once, and left no script.

**How it showed.** Under several `copytruncate`s while `tail` was down, 2,000 lines of 3,000 counted, with no warning.

**The cause.** Every such file begins with zeros, so each passed for an early copy of a file that logrotate had deleted.

**The fix.** Zeros show no likeness, and a file that ends later than all that was sent is no early copy.

**The test** is `several_copytruncates_during_a_stop_lose_no_line_of_a_server_that_writes_on_at_its_old_offset`.
