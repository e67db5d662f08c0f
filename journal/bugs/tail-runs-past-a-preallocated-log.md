# `tail` ran past the end of a log that is lengthened ahead of time

Found by the outside review of a8ed07c0.

**How it showed.** A server mapped 8 MiB of its log at a time. `tail` moved into the zeros, read no later line, and its source stayed up.

**The cause.** A mebibyte with no newline was taken for a piece of a long line.

**The fix.** A plain file's text ends at its last byte that is not zero. Zeros before later text, as `copytruncate` leaves them, are passed over as before.

**The test** is `a_log_that_is_lengthened_ahead_of_its_lines_is_read_as_they_come`.
