# `tail` sends a log again if an edit has left nothing of its lines

**Open.** It is what is left of [`tail` losing its place](bug-tail-loses-its-place.md).

**How it shows.** An edit rewrites every line so that none keeps a word of its own, or gives each a new one, as hashing addresses does. `tail` warns, and sends the file from its start. The site counts the lines that are not older than `max_age` twice.

**Why no fix is possible for that.** A program that writes 100 new lines to another file and moves it over the log makes the same calls as `sed -i`, and can write the same bytes. Its lines must be sent, and the edit's must not.
`tail` sends them, because a line that is left out is lost for good, while one that is sent twice is bounded by `max_age` and comes with a warning.
`a_file_of_as_many_new_lines_that_is_moved_over_the_log_is_sent` requires that.

**What could still be mended.** An edit that only masks is recognised by comparing the two files. If `tail` was stopped, or the edit was written into the same file, the old one is gone, and the log is sent again. Keeping the words of the last lines in the state would help, and was not tried.
A mask that takes away only what most lines share, such as a proxy's address, looks like a new round of probes, and so that log is sent again too.
By reading, lines are also sent again if an edit changes the first 4 KiB of a log whose lines mostly repeat, or if a trimmed copy is written over the log so slowly that `tail` sees it half done.

**Test.** `a_log_in_which_every_line_was_rewritten_is_not_sent_again` is expected to fail.
