# `tail` sent a masked log again if it was stopped, and took a failed round of probes for a masked log

**Fixed.** [What is left](tail-resends-a-rewritten-log.md) is an edit that leaves nothing of the lines, or gives them new words.

Found by a person or a test that was not recorded.

**How it showed.** An edit took the addresses out of every line while `tail` was stopped, or wrote its result into the same file. `tail` sent the whole log again, and the lines that were not older than `max_age` counted twice.

An attack on the earlier fix found the opposite too. A prober moves each round over the last. When all its probes timed out, each line had kept its host and lost its latency, so `tail` took the round for the old one masked, and left it out.

**The cause.** A masked log was known only by comparing it with the old file, which a running `tail` still has open. And any word that many lines had gained could be the mask, a new time as well.

**The fix.** The state now has the number of lines that have been seen of the log, and a 16-bit hash of each word of the last 32. If the file is not found as it was, a file that has those lines masked, at the same line numbers, is taken for it.
A batch in flight keeps its number. No word with a digit other than 0 passes for a mask, so a line with a new time or status is new.

**The cost.** The state grows by about 5 kB, and each batch is read a second time. A log that is long when `tail` first meets it is counted at 8 MiB between two batches, and is not known in this way until that is done.
A mask with digits, such as `127.0.0.1`, is no longer recognised, and that log is sent again with a warning. A round of probes without times or numbers that all fail is still the same file as a masked one, and is left out with a warning.

**The tests.** `a_log_that_was_masked_in_place_or_while_it_was_down_loses_and_doubles_no_line` and `a_round_of_probes_that_all_fail_is_no_masked_log`.
