# A site with a fast clock cannot be audited

**Fixed.** Shown by `audit_pass_fails_at_a_site_with_a_fast_clock`. Found by a tester of the fix that brought passes.

**How it showed.** With one site's wall clock two minutes ahead, `audit` exited with 3: the pass had ended. This was never released.

**Cause.** The site compared the end of the pass, which is in the fleet's time, with its wall clock.

**Fix.** It compares it with the fleet's time.

**Test.** `a_site_whose_wall_clock_is_ahead_can_be_audited`.

**Cost.** None.
