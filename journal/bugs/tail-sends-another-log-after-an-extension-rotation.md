# After a rotation with `extension`, `tail` sends another log too

**Fixed.** Found by a tester of the fixes, with the script `tail_sends_another_log_after_an_extension_rotation`.

**How it shows.** `access.log` and `access.8080.log` are rotated together with `create` and `extension .log`. From then on the first one's `tail` sends both, 1,000 lines for 600, and a rule fires falsely. It came with c2c4382e, and ff81bee6 counts 600.

**Cause, by reading.** The naming that `tail` learns, `access.` with a stamp and `.log`, matches the other log too (`tail/naming.rs`). The guards for ports look only at the last extension, and the search does not apply them.

**Fix.** A learned naming also holds its stamp's shape: how many numbers it has, and how wide each is. Numbers below 80 are alike.

**Test.** `another_log_is_not_sent_after_both_are_rotated_with_their_extension`.

**Cost and limits.** Another log whose name has the very shape of a rotation, such as `access.2.log`, is still taken for one. If a counter in such a name passes 79 or 99, or gains a later digit, during several rotations that `tail` does not see, those of the other width are missed.
