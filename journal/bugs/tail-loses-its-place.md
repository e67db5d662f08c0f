# `tail` loses its place in a log that is damaged or edited

**Fixed.** It was left of [`tail_resends_log`](tail-resends-log.md). [One kind of edit](tail-resends-a-rewritten-log.md) still cannot be told from a new log.

Found by a person or a test that was not recorded.

**How it showed, and the tests.** They are in `connectors/src/tail/tests/`.

| What happened | Test |
|---|---|
| A log lost more than the last 1,024 lines that were sent, and the server wrote new ones before `tail` looked. Those before the old offset were left out | `new_lines_count_after_a_log_has_lost_more_than_its_remembered_lines`, `no_line_is_lost_or_doubled_however_much_a_log_loses_and_whatever_was_in_flight` |
| A copy that was written over the log paused for over a second before it came to those lines. The rest was sent again | `a_copy_that_pauses_long_before_the_last_lines_is_not_sent_again` |
| `sed -i` masked the address in every line, and the whole log was sent again | `a_log_in_which_every_line_was_masked_is_not_sent_again` |
| A log was trimmed to the end of the batch in flight, and that was sent again under a new number | Seed 9 of `no_mix_of_rotations_edits_and_restarts_loses_or_doubles_a_line` |

**The cause.** `tail` knew a file only by its first 4 KiB and its last 1,024 lines. It also gave up on a file that had none of the acknowledged lines, without looking for those in flight.

**The fix.** Any line may be the last that is left, so nothing less than a hash of each will do. `ledger.rs` appends those to a file beside the state, and reads it only when the last 1,024 lines are gone. It holds at least the last two million lines.
Beyond those, or for lines that an older release sent, `tail` warns and goes on at its old offset, as before.

A running `tail` still has the replaced file open. If the new file was moved over it, and each of the last 256 lines has no uncommon word that the old line in its place lacked, it is the old log masked (`masked.rs`).
`a_file_of_as_many_new_lines_that_is_moved_over_the_log_is_sent` shows that the number of lines alone decides nothing.

**The cost.** One more fsync for each batch, 4 bytes for each line, and up to 16 MiB of disk beside `--state`. Reading it takes up to about 64 MiB of memory for a moment. If it cannot be written, `tail` warns and goes on.

**Attacked.** By reading, and with logs whose lines are not all unique. That showed [two ways in which the fix lost new lines](tail-takes-new-lines-for-old.md), and the randomised test showed [one that doubled old ones](tail-resends-a-stump.md).
A state from 010f926 has no hashes, so its lines are treated as before. The files of hashes are never taken for rotations of the log, and a torn write to one costs only its last hash.
