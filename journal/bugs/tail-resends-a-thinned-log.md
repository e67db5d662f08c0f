# `tail` sent an edited log with times again if a few of its lines were alike

**Fixed.** It came with [knowing lines by their order](tail-ignores-the-order-of-lines.md), and was in no release.

Found by a reviewer who tried to break the fix for [a new log with a banner](tail-skips-a-new-log-with-a-banner.md), with the real `tail`.

**How it showed.** Some 250 edits were made under the real `tail`, and each line was counted. One line in twenty of a log had no time, or was a health check like others in its second. An edit deleted every third line, and `tail` sent hundreds of the rest again.
And when a busy log lost its first half while a batch was in flight, that batch counted twice.

**The cause.** If over 1% of the lines recur, `tail` went only by unbroken stretches of them, and the edit had left none. Where it took those stretches from its last 1,024 lines, it forgot the batch in flight.

**The fix.** If most lines have not come before, 16 of them in their old order show an edit, and `tail` goes by single lines again. The stretches include the batch in flight.

**The cost.** After such an edit, the log is read once more.

**The tests.** `an_edit_all_through_a_log_with_times_doubles_nothing_although_some_lines_are_alike` and `a_batch_in_flight_counts_once_after_a_busy_log_has_lost_its_beginning`.
