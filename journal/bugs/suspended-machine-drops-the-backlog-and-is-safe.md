# A suspended site acknowledges its backlog into the past

**Fixed.** Shown by `suspended_machine_drops_the_backlog_and_is_safe`. Found by a tester of the core.

**How it showed.** Both of a site's clocks stood still for 40 s. As it woke, it stamped 1,000 failing records with a tick that had left the window, and the rule stayed SAFE.

**Cause.** A step forward counted as a loss only if the time had been a guess.

**Fix.** Any step forward of over 10 s counts as a loss, if the process has stamped a batch.

**Test.** `input_that_was_stamped_after_the_machines_clocks_had_stood_still_counts_as_lost`.

**Cost.** The site cannot tell when it woke, so its rules are UNCERTAIN for a window even if it took nothing in between.
