# A formula that rises and falls with its failures blamed a site by chance

**Fixed.** It came with the fix for [successes that were counted as failures](page-counts-successes-as-failures.md), and no release has it.

Found by a tester who tried to break [the mend of that fix](curved-formula-blames-wrongly.md), on real processes.

**How it showed.** Under `mean(t) * (1 - mean(t))`, two sites fail 100 of 1,000 records and a third 6 of 30. The page said "at site-2", where it used to say `everywhere`. The status and the value were right.

**The cause.** Such a formula has no side whose records are its failures, and a site's value does not tell how many of its records pass the test. Its sites were therefore compared by their values, with no test of chance.

**The fix.** The pager works out the fewest and the most passes that chance would explain at a site of that size, and tries the formula at nine counts from the one to the other. If any gives a value as bad as the site's, the site is not blamed.
This can only take blame away, and only for such formulas.

**What it cost.** Two bisections and nine evaluations of the formula for each site that would be blamed. A formula with a peak narrower than those steps can still blame by chance.

**The test.** `a_formula_that_rises_and_falls_with_its_failures_blames_no_site_by_chance` fails without the fix. It also expects `at s0` where that site does differ, on both sides of the hump and for both kinds of limit.
