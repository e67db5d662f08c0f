# `tail` left out new lines of a log without times that had lost its end

**Fixed.** That is so for every line that [can be told from a lost one](tail-leaves-out-lines-that-are-alike.md).

Found by a reviewer who tried to break the fix for [new lines that passed for old ones](tail-takes-new-lines-for-old.md).

**How it showed.** A log without times lost its end, and the server wrote new lines before `tail` looked. With few kinds of line, all the new ones up to the old offset were left out, such as 100 errors after a log of nearly all successes.
An attack on [the earlier fix](tail-takes-new-lines-for-old.md) showed that 5,000 kinds were not enough either, if the log had lost fewer than 1,024 lines. And if the last batch had been one short line, the loss could go unnoticed altogether.

**The cause.** `tail` first looked for any of its last 1,024 lines, one by one, and went on after the last that it found. A new line that was the same as a lost one moved that place on. The order of the lines counted only if none was found, and then only eight at a time.
A cut was noticed by a hash of the last batch's end alone.

**The fix.** If single lines come again and again, only their order counts. `tail` compares stretches of 8, 64 or 512 lines, the shortest that do not recur, and goes on after the last ones that it has sent in that order.
The hash by which it notices a cut always covers 1,024 bytes.

**The cost.** If a line is deleted from such a log within a stretch and eight lines of its end, the lines after it look new, and are sent again. They are also what a log leaves that lost its end there. Finding the place reads the record of sent lines, up to 16 MiB.

**The tests.** `new_lines_count_however_few_kinds_of_line_a_cut_log_has`, `errors_count_after_a_log_of_little_but_successes_has_lost_its_end` and `a_cut_is_noticed_although_the_last_batch_is_in_its_place_again`.
