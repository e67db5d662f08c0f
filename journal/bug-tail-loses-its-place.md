# `tail` loses its place in a log that is damaged or edited beyond recognition

**Open.** It is what is left of [`tail_resends_log`](bug-tail-resends-log.md).

**How it shows.**

- A log loses more than the last 1,024 lines that were sent, and the server writes new ones before `tail` looks. `tail` warns, and leaves out those that lie before its old offset.
  A power loss does that only on a disk that ignores a sync.
- An edit rewrites every line, as `sed -i` does when it masks addresses. The whole log is sent again, and the site counts the lines that are not older than `max_age`.
- By reading, so are the last lines, if an edit rewrites only those. The whole log is also sent again if an edit changes the first 4 KiB of a log whose lines mostly repeat. It also happens if a trimmed copy is written over the log so slowly that `tail` sees it half done,
  or if a whole copy pauses for over a second, or takes over ten, before it comes to the last 1,024 lines.

**The cause.** `tail` knows a file by its first 4 KiB and its last 1,024 lines. These files have too little of either.

**What would mend it.** The first case needs a hash of every line that was sent, which has no bound. Hashes at wider and wider intervals would leave out fewer lines, but not none.
That was not tried.
A file in which every line differs cannot be told from a new log by its content. Going by its number of lines would lose a new log that happens to have as many.

**The tests**, which are expected to fail, are `new_lines_count_after_a_log_has_lost_more_than_its_remembered_lines` and `a_log_in_which_every_line_was_rewritten_is_not_sent_again`.
