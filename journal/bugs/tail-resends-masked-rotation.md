# `tail` sent a rotated file again once it had been masked

**Fixed.** Where a followed file has vanished, an unknown one is read only if it ends later than the last line sent. `a_rotated_file_that_is_edited_is_not_sent_again` tests it. See [following a log](../tail.md#a-log-only-grows).

## As it stood at 1a9b12ab

It was open for other edits of a rotated file's first line. It is fixed for a mask that has no digit but 0.

Found by a tester of the clients and connectors, on real processes. `010f926` has it too.

**How it showed.** A rotation's script masked the addresses in `access.log.1` with `sed -i`, before the new log had a line. `tail` sent that whole file again with no warning. The site took 300 records for 200 lines, and a rule fired falsely.

**The cause.** The masked copy has a new inode, a new time and an unknown first line, so it passed for a file that had been the log while `tail` was not looking. Only a file that replaced the log itself was tested for being a masked copy.

**The fix.** Such a file is first compared, by [the same test](tail-resends-a-masked-log.md), with each followed file that has been deleted and has no copy among the recent rotations. If it is that file masked, it is followed from where the old lines end, with a warning.
Any lines that had yet to be sent go from the deleted file, which is still open. Until they have gone, the saved state does not pass the copy, so that a restart finds them in it.

**The tests.** `a_rotated_file_that_is_masked_is_not_sent_again`, `a_restart_before_the_rest_of_a_masked_rotation_has_been_sent_loses_none_of_it` and `a_log_that_was_masked_and_written_to_and_rotated_unseen_is_sent_from_its_new_lines` fail without the fix.
`a_file_that_was_the_log_unseen_is_sent_whole_although_the_one_before_it_is_deleted` shows that new lines are not taken for masked ones.

**What it cost.** Both files are read through once, and nothing is sent meanwhile. The state has the same form.

**What is open.** The file is still sent again if the edit changes its first line and is not known for masking: it deletes that line, or changes under a quarter of the lines, or the file has fewer than 16. `a_rotated_file_that_loses_its_first_line_is_not_sent_again` shows it, and is expected to fail.
The search by which `tail` finds its place in a trimmed log would cover some of that. It was not tried here, since it is known to [leave out new lines that repeat the old ones](tail-drops-repeated-round-at-rotation.md), and these files would lose lines that count today.

It is also sent again, with no warning, if the mask has a digit from 1 to 9, as `127.0.0.1` has. The comparison refuses such a word, since a new time or status in a round of probes looks the same, and those lines must count.
A tester who tried to break the fix showed that with a log given by a symbolic link: the site took 300 records for 200 lines. [The link used to hide its rotations](tail-symlink-loses-rotated-lines.md), and so these edits too.
`a_linked_logs_rotation_that_is_masked_with_a_number_is_not_sent_again` is expected to fail.
