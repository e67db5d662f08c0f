# An imported `and` lost its smaller limit

**Fixed.** Found by a tester of the connectors. Its script is `imported_and_rounds_away_its_smaller_limit`.

**How it showed.** Beside a limit of 10¹¹, one of 0.4 became 0.

**The cause.** The two were added, and rounded to twelve digits.

**The fix.** The second value's distance from its own limit is scaled to the first limit.

**The cost.** None.

**The test** is `a_small_limit_is_kept_beside_a_large_one`.
