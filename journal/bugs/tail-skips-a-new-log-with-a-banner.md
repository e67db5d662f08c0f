# `tail` left out most of a new log that had the old one's banner and no times

**Fixed.** It came with [`tail` finding its place in a copy](tail-loses-its-place.md), and was in no release.

Found by a reviewer who tried to break the fix for [new lines that passed for old ones](tail-takes-new-lines-for-old.md).

**How it showed.** It was found in an attack on the fixes for [new lines that passed for old ones](tail-takes-new-lines-for-old.md) and for [a stump](tail-resends-a-stump.md). A log of 900 lines began with a header, as a CSV file does, and had no times.
It was rotated in the ordinary way while `tail` was stopped. Of the new log's 500 lines, 472 were left out, with no warning. If a longer such log was emptied in place and begun again, all new lines up to the old offset were.

**The cause.** A file that began with the first of the remembered lines was taken for a copy. Any later line that happened to be among them then moved the place on, however many unknown ones lay between.
And a file of which nothing was known was read from the old offset, although its first 4 KiB had changed.

**The fix.** After such a beginning, three unknown lines end the match, and it takes eight known ones to begin another. Where single lines recur, [only their order counts](tail-ignores-the-order-of-lines.md), now also in a file whose beginning has changed.
If such a file has no stretch of lines that were sent, it is new.

**The cost.** A log without times in which an edit has changed or deleted one line in every few is sent again, as is the stump of one that is shorter than a stretch.

**The tests.** `a_new_log_without_times_loses_no_line_although_it_begins_with_the_same_banner` and `a_rotation_loses_no_line_of_a_log_without_times_that_was_there_before_it`.
`an_edited_log_without_times_is_not_sent_again` shows that an ordinary edit still doubles nothing.

**Attacked** with the real `tail` and an exact count. The trade is right: in 177 ordinary rotations, 41 lost lines before this fix and 16 after it, and rotations are daily where edits are rare.
[More of those are fixed since](tail-skips-new-lines-after-a-rotation.md). But the cost [also fell on logs with times](tail-resends-a-thinned-log.md), which is fixed, and the known issues did not have it, as they now do.
