# `tail` sends a log again if an edit has left nothing of its lines

**A stated bias.** A log without times is sent again after a break, so that no new line is lost: `an_edited_log_without_times_is_sent_again`. [The connectors](../connectors.md) has the design. What follows is from before that.

With times, only the last timestamp's lines repeat: `rewriting_every_line_loses_no_new_one_and_repeats_only_those_of_the_last_time`. Without times, a log that was cut to 98 lines and gained 8 is byte for byte one that was emptied and gained 106. `tail` sends it, which cannot hide an incident, and warns of a break. See [following a log](../tail.md#a-log-only-grows).

`an_edited_log_without_times_is_not_sent_again` shows what is left, and is expected to fail.

## As it stood at 1a9b12ab

It was open. It is what is left of [`tail` losing its place](tail-loses-its-place.md).

Found by a person or a test that was not recorded.

**How it shows.** An edit rewrites every line so that none keeps a word of its own, or gives each a new one, as hashing addresses does. `tail` warns, and sends the file from its start. The site counts the lines that are not older than `max_age` twice.

**Why no fix is possible for that.** A program that writes 100 new lines to another file and moves it over the log makes the same calls as `sed -i`, and can write the same bytes. Its lines must be sent, and the edit's must not.
`tail` sends them, because a line that is left out is lost for good, while one that is sent twice is bounded by `max_age` and comes with a warning.
`a_file_of_as_many_new_lines_that_is_moved_over_the_log_is_sent` requires that.

**What is mended.** An edit that only masks is recognised, [now also if `tail` was stopped or the edit was written into the same file](tail-resends-a-masked-log.md).

**The other cases that are sent again.** Each is also what a new log can look like, so the same argument holds. Do not count on a warning for the few lines after a deleted one, or for a beginning that is put back. The others come with one.

- A mask has digits, or takes away only what most lines share, such as a proxy's address. So does a new round of probes, with its time.
- An edit changes the first 4 KiB of a log whose lines mostly repeat. A new log has the same lines.
- An edit deletes lines all through a log without times, or one of the last few of any log in which over 1% of the lines recur. What follows the last unbroken stretch is sent again. Lines without times have no age, so all of them count twice.
  Going by single lines instead [lost new logs at ordinary rotations](tail-skips-a-new-log-with-a-banner.md).
- Less than 2 KiB of a log's beginning is put back while the whole is kept under another name. That is [taken for a rotation](tail-skips-the-first-lines-of-a-new-log.md).
- An edit changes a log of fewer than eight lines, or one of which only the last release has sent lines. Too little is known of it.
- An edited copy is written over the log so slowly that `tail` sees it half done. `tail` could wait until the file is still, but a busy log that was emptied never is, and its lines would be late.

**Test.** `a_log_in_which_every_line_was_rewritten_is_not_sent_again`, `a_log_without_times_that_has_lost_every_third_line_is_not_sent_again`,
`deleting_one_of_the_last_lines_doubles_nothing_although_some_lines_are_alike` and `the_first_few_lines_of_a_rotated_log_are_not_sent_again_when_they_are_put_back` are expected to fail.
