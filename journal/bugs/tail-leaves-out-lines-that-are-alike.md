# `tail` leaves out new lines of a damaged log that it cannot tell from old ones

**Fixed.** No line is left out for being like another. A rotation is read whole, and so is a log without times after a break. `a_second_round_of_probes_without_times_counts_after_a_rename` and `a_log_without_times_is_sent_from_its_start_after_a_break_so_that_no_new_line_is_lost` test it. See [following a log](../tail.md#a-log-only-grows).

## As it stood at 1a9b12ab

It was open. It is what is left of [`tail` losing its place](tail-loses-its-place.md). Most of it is now [fixed](tail-ignores-the-order-of-lines.md).

Found by a person or a test that was not recorded.

**How it shows.** A log without times loses its end, and the server writes new lines before `tail` looks. Those at the start that are the same as the lost lines in their places are left out. With two kinds of line that is one line on average, and with one kind it is all that fill the gap.

**Why no fix is possible for that.** A log that lost 100 lines and gained 10, of which the first two are the same as the first two lost, is byte for byte the log that lost 98 and gained 8. The test checks that of its own two files.
One has 10 new lines and the other 8, so whatever `tail` does is wrong for one of them.

**What else is left out.** `tail` goes on at its old offset if it has no record of what the log keeps: that was sent over two million lines ago, or by an older release, or before `tail` first ran.
The record is bounded, and without one a kept line and a new one differ in nothing. It does the same if a log without times keeps its first 4 KiB, but fewer lines than it takes to know their order.
Sending such a file again would count old lines twice, and without times the site cannot turn any away as late. A power loss causes none of this, since `tail` syncs what it sends.

A log without times that is emptied in place looks like one that lost nearly all of its lines, so its first line or two can be left out if they have come before. A new log after a rotation looks like a copy if, when `tail` first sees it,
it repeats 2 KiB or all of the old one ([less is sent](tail-skips-the-first-lines-of-a-new-log.md)). That costs a prober without times a round, if `tail` has not yet sent two. The last release sent that round.
But `mv access.log access.log.1; cp access.log.1 access.log` leaves the very same files, so no rule is right for both. Sending every log that follows a rotation would count a whole log twice there, and after `sed -i.1`.

**It is not silent.** `tail` warns that new lines may be left out, and gives the offset. The exceptions are such a new log, and a log that has grown past its old end, and has just the same last 1,024 bytes before it. A time in each line avoids all of it.

**Test.** `new_lines_count_after_a_log_with_two_kinds_of_line_has_lost_its_end` is expected to fail. 98 of its 100 new lines count, where none did.
So is `a_rotation_after_the_first_round_of_probes_without_times_loses_none_of_the_second`.
