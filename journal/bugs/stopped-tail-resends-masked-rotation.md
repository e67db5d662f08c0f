# `tail` sent a rotated file again that was masked while it was stopped

**Fixed.**

Found by a tester who tried to break the fix for [a masked rotation](tail-resends-masked-rotation.md), on real processes.

**How it showed.** A server wrote its last five lines to the log after the rename, and `tail` sent them. The file was masked while `tail` was stopped. It then warned that a file was gone, and sent all of it again.
The site took 300 records for 200 lines, and a rule fired falsely.

**The cause.** After a restart, a masked file is known by the words of the last lines that were chosen from it. Those were noted only while the file was the log itself, so they were out of date after one more batch.

**The fix.** They are also noted for any file from which a batch has just been chosen. The comparison has not changed.

**What it cost.** Such a batch is read twice, as the log's own are. A rotated file that has then been quiet for a minute still has its words dropped from the state.

**The test.** `a_rotated_file_that_was_written_on_to_and_is_masked_during_a_stop_is_not_sent_again` fails without the fix.
