# `copytruncate` to an unknown place lost the lines of a stop in silence

**Fixed.** A stop across which an empty log cannot be shown to be the same is reported as a loss: `an_empty_log_that_has_been_emptied_and_written_to_during_a_stop_is_a_loss`. [The connectors](../connectors.md) has the design. What follows is from before that.

Found by a tester of the connectors, with `copytruncate-olddir-loses-lines-silently`. ff81bee6 has it too.

**How it showed.** The log was empty when `tail` stopped. It got 100 errors, and logrotate copied them to a distant `olddir` that `tail` had not been given. There was no warning and no gap, and the rule was SAFE.

**Cause.** An empty log has no content to be known by, and it was still the same file.

**Fix.** A log that is still empty, but has been modified while nobody looked, is a loss unless a rotation of that time is found. The script now shows `source_down`. It still fails, since it asks for the page of those lines.

**Test.** `an_empty_log_that_has_been_emptied_again_during_a_stop_is_a_loss`.

**Cost.** A `touch` of an empty log during a stop is reported too, which makes the site UNCERTAIN for a lease.

**What is left.** If the log has new lines by then, it is in every way like one that was only written to. So only `--olddir` can mend that, short of taking every stop at an empty log for a loss.
`an_empty_log_that_has_been_emptied_and_written_to_during_a_stop_is_a_loss` is expected to fail.
