# A page for a drop in traffic resolved when the outage became total

**Fixed.**

Found by a tester who tried [variants of the fixed bugs](../variants-of-the-fixed-bugs.md) on real processes.

**How it showed.** Random formulas were run on real processes, and compared with plain arithmetic. A customer fired under `count()[20s] / count()[2s]` with `above = 2` as its traffic fell.
It was SAFE, and its page resolved, as soon as the short window was empty. The same went for a region.

**The cause.** A division by an empty window's count was always "too few records", which makes a group SAFE. The fix for [ratios with no successes](all-failing-customer-is-safe.md) had covered only divisions by other sums.

**The fix.** If the window that reaches furthest back has records, and the value is infinite on the far side of its limit, the group is out of its domain. It goes on firing, or else is UNCERTAIN.
A burn rate whose short window is empty is not infinite, and a new customer has an empty baseline, so both are SAFE as before.

**The test.** `a_ratio_that_grows_as_its_divisors_window_empties_is_not_back_once_it_has`.

**What it cost.** A rule that is not grouped by record fields has no zone while it divides by an empty window other than that first one, so its sites push their sums for that time.

**Attacked.** Ten formulas with empty divisors, infinite values and `recover_at` were each run by key, by site and ungrouped, while traffic fell and ended. Real processes and `rules test` agreed on all 210 statuses, and the documents with them.
No zone keeps a side that it cannot prove: only an empty first window still has one, and any record ends it. A customer that merely falls silent under such a formula is UNCERTAIN, which the reference now says.
The change to the checker's oracle is no wider than its cause. It is stricter for an infinite value, and asks for SAFE with no records at all, as the last release did.
