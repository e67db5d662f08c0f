# `tail` left out the first lines of a new log that began as the old one had

**Fixed.** It came with [`tail` finding its place in a copy](tail-loses-its-place.md), and was in no release.

Found by a person or a test that was not recorded.

**How it showed.** A log without times was rotated, and the new one began with the same few lines. They were left out, with no warning.

**The cause.** One first line in common was enough for `tail` to take the new log for a copy that had lost its end.

**The fix.** If the old log is still there under another name, and the new one shares only less than 2 KiB of its beginning, the new one is sent from its start. A copy in the making has more, since it is written in blocks.

**The cost.** If someone puts back only so little of a rotated log, [those lines count twice](tail-resends-a-rewritten-log.md). If `tail` sees a copy of the rotated log that is being written line by line, all of it can.
A header is sent again with each new log. The last release did all of that too.

**The tests.** `a_rotation_loses_none_of_the_first_lines_although_the_old_log_began_with_the_same`. `a_log_that_is_put_back_from_its_rotated_name_is_not_sent_again` shows that a copy still doubles nothing.
`a_rotation_loses_no_line_that_follows_the_banner_and_has_come_before` had allowed for the new log's header being left out, and now requires all 104 lines that were written.

**What is left** is a new log that [repeats more of the old one](tail-leaves-out-lines-that-are-alike.md).
