# The black-box judge takes every sum after a trial's end for zero

**Fixed.** Found by freezing all processes of `checks/promises.py --short` now and then.

**How it showed.** The judge said 26 times that no unseen site explained a page, and the pages were right.

**Cause.** The load and the streams go on while a trial fetches its history, but the true sums stopped at the trial's end. A page that a hole kept open after that was held against sums of zero. A restart in the last episode can do the same.

**Fix.** The sums go on to the last change. The test is `test_a_change_that_comes_after_the_trials_end_is_held_against_the_true_sums`.
