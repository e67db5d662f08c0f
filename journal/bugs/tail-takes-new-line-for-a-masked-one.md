# `tail` took a new line for a masked one, after an edit that also deleted lines

**Fixed.** No line is judged by its words. `rewriting_every_line_loses_no_new_one_and_repeats_only_those_of_the_last_time` tests it. See [following a log](../tail.md#a-log-only-grows).

## As it stood at 1a9b12ab

It was open in part. `010f926` did not have it, since it sent such a log again from its start.

Found by a tester who compared two releases of `tail` on logs with random edits.

**How it showed.** An edit masked some lines of a log and deleted others, the last line among them. The server wrote new lines before `tail` looked. The first of those was never sent,
and the warning said only that `tail` was going on after the lines that were sent. One new line was lost for each that the edit had deleted at the end.

**The cause.** Once `Trail::find` has seen a rewritten line among known ones, it takes the unknown lines after the last known one for rewritten too, up to as many as the old log had there. It did so although the edit might have deleted those.

**The fix.** If the edit has deleted lines too, those unknown lines are compared with the words of the old ones, which the state already has for the last 32.
A line is new, as are all after it, if it has none of the words that told those old lines from the rest, and has a number of its own.

**What it cost.** If an edit both deletes lines, and replaces all that is peculiar to the last line with a pseudonym that has digits, that line now counts twice. A tester of the fix showed that this holds for a whole burst of alike lines there, up to 32:
the site took 240 records for 220 lines. The fix stays, since of 49 random edits it saved lines in 19 and doubled some in 2. `a_burst_at_the_end_is_not_sent_again_after_an_edit_has_masked_it_with_digits_and_deleted_lines` is expected to fail. A running `tail` reads the old log once more when an edited copy replaces it.

**What is left.** A new line that shares such a word with a deleted last line, such as its client's address or its second, is still left out. So is one that has no number of its own, or that follows an edit which left none of the last 32 lines as it was.
Such a line can be the old one rewritten, and sending it would count that twice.

**The tests.** `no_new_line_is_left_out_after_an_edit_has_masked_lines_and_deleted_the_last` counts 319 of 320 lines without the fix. `a_last_line_that_was_rewritten_is_not_sent_again_although_the_edit_also_deleted_lines` guards the other side.
`a_new_line_that_shares_a_word_with_the_deleted_last_line_is_not_left_out` shows what is left, and is expected to fail.
