# A restart hides that input was stamped on a slow guess

**Fixed.** Shown by `restart_after_a_slow_guess_loses_input_and_is_safe`. Found by a tester of the core.

**How it showed.** A site started alone and an hour behind, acknowledged failing records, and was restarted before it had a link. The rule was then SAFE without them.

**Cause.** Only the process that had stamped those batches knew that its time was a guess.

**Fix.** The site's state keeps the position after which batches were stamped on a guess, until a coordinator confirms the time. A state without that field reads as having none.

**Test.** `a_restart_does_not_hide_that_input_was_stamped_on_a_guess_that_was_behind`.

**Cost.** After a reboot nothing tells whether such a guess was right, so those batches count as lost either way.
