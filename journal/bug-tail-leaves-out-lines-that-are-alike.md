# `tail` leaves out new lines of a damaged log that it cannot tell from old ones

**Open.** It is what is left of [`tail` losing its place](bug-tail-loses-its-place.md).

**How it shows.** A log loses its end, and the server writes new lines before `tail` looks. If the lines have no times and are of very few kinds, `tail` goes on at its old offset, and leaves out the new lines before that.
It does the same, with a warning, if a log without times keeps fewer than eight lines, or if all that a log keeps was sent over two million lines ago, or by an older release.

**Why it is open.** Where lines are all alike, a log that lost 100 lines and gained 10 is the same file as one that lost 90, so no fix is possible. Knowing lines [in their order](bug-tail-takes-new-lines-for-old.md) mends it for logs with
more variety. Following the whole order, and not eight lines at a time, would reach logs with fewer kinds of line, and was not tried. A time in each line avoids it.

**Test.** `new_lines_count_after_a_log_with_two_kinds_of_line_has_lost_its_end` is expected to fail.
