# For a formula over one test, a page counted the successes as failures

**Fixed.** `010f926` has it too.

Found by a tester of the clients and connectors.

**How it showed.** One site had 500 errors, beside 3,000 good records. The page of `1 - mean(status < 500)` had `failures: 3000`, and it and that of `100 * mean(status < 500)` said `everywhere`.
Storms are ranked by the same count, so the healthiest large customer was named the worst. The statuses were right.

**The cause.** Any rule that adds up only its records and one test was taken for a plain mean, sum or rate of that test. So `above` or `below` alone chose which records fail, and a site's own value was read as its share of them.

**The fix.** The formula is evaluated with none, a third, two thirds and all of the records passing. The way it moves says which records are the failures. If it does not move one way, the page gives no `failures`.
A site's own failures are read from its value between those ends, if the formula is linear. Otherwise sites are compared as for any other statistic.

**Two bugs of the fix.** A tester who tried to break it found that a site with fewer records than the rule's `min_records` was never blamed, and nor was any site for a formula over totals that is not linear, such as `count() / sum(status < 500)`.
A site's ends now ignore `min_records`. For such a formula that fires `above`, a site's failures are found by bisection. The first test below has both cases.
A third has [its own file](curved-formula-blames-wrongly.md).

**What it cost.** A few evaluations of the formula for each page, and for each group when a storm is ranked. A plain mean needs none.

**The tests.** `a_formula_over_one_test_counts_and_blames_the_records_that_take_it_toward_its_limit` and `a_formula_that_is_not_linear_has_failures_only_if_they_all_move_it_one_way`.
