# `tail` sends a log's first lines again if a copy has only those

**Fixed.**

Found by the randomised test of `tail`.

**How it showed.** In one of 1,000 runs of `no_mix_of_rotations_edits_and_restarts_loses_or_doubles_a_line`, a file with under 4 KiB of the log's beginning and none of its last lines replaced it. Those lines counted twice.
For a while the test left such copies out. It draws them again.

**Cause.** A new file passed for the old one only by its first 4 KiB or its last lines.

**Fix.** If the old file is gone, no rotated file begins as it did, and the new one begins with its first line, `tail` looks that line up among those that it has sent. If it is there, the new file is treated as the old one cut short in place.

**Tests.** `a_copy_that_has_only_the_first_few_lines_of_the_log_is_not_sent_again`, and `a_new_log_with_the_same_banner_loses_no_line_whether_or_not_the_old_one_was_sent_from_its_start`.

**Cost.** A new log that replaces the old one without a rotation does not have its banner sent again, as was already so for one that is cut in place.

**Attacked.** With new logs that have the old one's banner and no times, rotated, replaced or emptied, while `tail` ran or was stopped. That found [lost lines](tail-skips-a-new-log-with-a-banner.md), which are fixed.
