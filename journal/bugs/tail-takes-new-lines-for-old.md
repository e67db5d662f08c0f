# `tail` takes new lines for ones that it has sent

**Fixed.** Both cases came with the fix for [`tail` losing its place](tail-loses-its-place.md), and were in no release.

Found by a reviewer who tried to break the fix for [`tail` losing its place](tail-loses-its-place.md).

**How it showed.** A log without times was cut back to its banner. Nearly every new line was among the millions that `tail` remembers, so it left them out until the log was as long as before.
And a program that moves a new round of probes over the log, with the same hosts in the same order, had every round but the first taken for the last one masked.

**Cause.** A line that was sent once was taken for an old line, although such a log repeats its lines. A masked log was known only by gaining no uncommon word, and a time that all lines share is a common one.

**Fix.** If over one in 16 of the newest lines is in the older half of the hashes too, lines are known only in their order, eight at a time. If even such stretches recur, the hashes are not used. A log counts as masked only if a quarter of its lines have lost an uncommon word.

**Tests.** `new_lines_that_were_seen_long_ago_count_after_a_log_without_times_is_cut_to_its_banner`, `new_lines_count_after_a_log_without_times_has_lost_more_than_its_remembered_lines` and `a_new_round_of_probes_that_is_moved_over_the_last_is_no_masked_log`.

**Cost.** Reading the hashes takes up to about 64 MiB of memory for a moment.

**What is left** is [a log whose lines are too much alike](tail-leaves-out-lines-that-are-alike.md).

**Attacked.** With 2 to 5,000 kinds of line, cuts of 5 to 4,000 lines, and a batch in flight. [New lines were still left out](tail-ignores-the-order-of-lines.md) after a short cut, which is fixed.
