# After a rotation with `extension`, `tail` sends another log too

**Fixed.** No name is learnt: `another_log_with_the_name_of_the_next_rotation_is_not_sent`. [The connectors](../connectors.md) has the design. What follows is from before that.

Found by a tester of the fixes, with the script `tail_sends_another_log_after_an_extension_rotation`.

**How it shows.** `access.log` and `access.8080.log` are rotated together with `create` and `extension .log`. From then on the first one's `tail` sends both, 1,000 lines for 600, and a rule fires falsely. It came with c2c4382e, and ff81bee6 counts 600.

**Cause, by reading.** The naming that `tail` learns, `access.` with a stamp and `.log`, matches the other log too (`tail/naming.rs`). The guards for ports look only at the last extension, and the search does not apply them.

**Fix.** A learned naming also holds its stamp's shape: how many numbers it has, and how wide each is. Numbers below 80 are alike.

A name such as `access.7.log` is also another log if it has rotations of its own, or if rotations have not counted up to it. A number that they have counted up to may have any width.

**Tests.** `another_log_is_not_sent_after_both_are_rotated_with_their_extension` and `a_number_before_an_extension_is_a_rotations_just_if_rotations_have_counted_up_to_it`.

**Limit.** A new log that has the very name of the next rotation is taken for it, as it is by logrotate.

`another_log_with_the_name_of_the_next_rotation_is_not_sent` shows what is left, and is expected to fail.
