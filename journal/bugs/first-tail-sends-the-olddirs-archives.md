# A first `tail` sent the archives in an `olddir`

**Fixed.** Found by a tester of the connectors' fixes, and caused by ce6b95c5. Its script is `first_tail_sends_the_olddirs_archives`.

**How it showed.** With no log yet, it sent 5,020 lines for 20. Beside an empty log it sent a fresh backup.

**The cause.** A first start with no log had no time before which files are old, and any directory within the log's counted.

**The fix.** That time is the start. Such a directory counts only if the log has left for no known place.

**The test** is `archives_and_backups_in_a_directory_are_not_sent_while_the_log_is_missing_or_empty`.

**The cost.** A backup that is made there during a stop, beside an empty log, is reported as a possible loss.
