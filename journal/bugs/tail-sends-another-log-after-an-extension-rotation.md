# After a rotation with `extension`, `tail` sends another log too

**Open.** Found by a tester of the fixes, with the script `tail_sends_another_log_after_an_extension_rotation`.

**How it shows.** `access.log` and `access.8080.log` are rotated together with `create` and `extension .log`. From then on the first one's `tail` sends both, 1,000 lines for 600, and a rule fires falsely. It came with c2c4382e, and ff81bee6 counts 600.

**Cause, by reading.** The naming that `tail` learns, `access.` with a stamp and `.log`, matches the other log too (`tail/naming.rs`). The guards for ports look only at the last extension, and the search does not apply them.

No fix has been tried yet. `another_log_is_not_sent_after_both_are_rotated_with_their_extension` shows it, and is expected to fail.
