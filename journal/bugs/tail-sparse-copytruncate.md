# `tail` left out a line after each `copytruncate` of a log that is not appended to

**Fixed.** Commit 010f926 loses lines in this case too.

Found by a tester of the clients and connectors, on real processes.

**How it showed.** A server wrote its log as `server > access.log` does. After four rotations the site had 997 of 1,000 lines. `tail` warned.

**The cause.** Such a server writes on at its old offset, so each new log begins with a hole of zeros, and all of them begin alike. `tail` took the new log for the old one without its last lines,
and went on after the line in which its old offset lay. That was the zeros and the first new line.

**The fix.** If there are zeros at the old offset, it goes on right there. Zeros before a line were dropped already. Now so are those of a hole that is longer than a batch, which the site had counted as rejected records.

**The cost.** None is known.

**The tests.** `copytruncate_loses_no_line_of_a_server_that_writes_on_at_its_old_offset` and `a_hole_that_is_longer_than_a_batch_is_no_record`. Both fail without the fix.
