# A formula that rises and falls with its failures can blame a site by chance

**Open.** No fix has been tried. It probably came with the fix for [successes that were counted as failures](bug-page-counts-successes-as-failures.md), and `1551cbac` does not have it.

Found by a tester who tried to break [the mend of that fix](bug-curved-formula-blames-wrongly.md), on real processes.

**How it shows.** Under `mean(t) * (1 - mean(t))`, two sites fail 100 of 1,000 records and a third 6 of 30. The page says "at site-2", where it used to say `everywhere`. The status and the value are right.

**The cause.** Such a formula has no side whose records are its failures. Its sites are therefore compared by their values, with no test of chance.

**Why the fix stays.** The older bug gave untrue counts and blame for formulas as common as `1 - mean(status < 500)`.

**The test.** `a_formula_that_rises_and_falls_with_its_failures_blames_no_site_by_chance` is expected to fail.
