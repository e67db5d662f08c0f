# A restart of `tail` reported a loss for a rotation that it had watched

**Fixed.** Found by a tester of the fixes, with `idle-log`.

**How it showed.** An empty log was truncated while `tail` ran. At its next restart, the site's rules were UNCERTAIN for 10 s and a ticket opened, though no line was lost.

**Cause.** [A fix](copytruncate-of-an-empty-log-loses-lines.md) compares an empty log's time with the saved one, but a change of that time alone was not saved.

**Fix.** It is saved while the log is empty.

**Test.** `an_empty_log_that_was_emptied_again_while_it_was_watched_is_no_loss_after_a_restart`.
