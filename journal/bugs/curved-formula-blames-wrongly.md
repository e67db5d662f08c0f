# A formula that is not linear blamed the wrong sites

**Fixed.** It came with the fix for [successes that were counted as failures](page-counts-successes-as-failures.md), and no release has it.

Found by a tester who tried to break the fix for that bug.

**How it showed.** `mean(status < 500)^2` said `everywhere` when one site had every error. `sum(status >= 500)^2 / count()` blamed the busiest site, and `abs(mean(status >= 500) - 0.01)` a small one that differed by chance. The statuses were right.

**The cause.** Unless such a formula was a total, sites were compared by their values alone, although their failures can be known. And where a total is flat, as under `min`, the bisection gave too few failures.

**The fix.** A site's failures are found by bisection for all of these. Only where the formula is flat, so that its value does not tell how many there are, are the values compared.

**What it cost.** Some tens of evaluations of the formula for each site that a page names.

**What was left.** On real processes, `(sum(status >= 500) + 1) / (count() + 2)` still said `everywhere` when one site had every error. That had [a cause of its own](value-that-fell-blames-everywhere.md).

**The test.** `a_curved_formula_blames_a_site_for_its_share_of_failures_and_not_for_its_size_or_by_chance`.
