# A page for a drop in traffic resolved when the outage became total

**Fixed.**

**How it showed.** Random formulas were run on real processes, and compared with plain arithmetic. A customer fired under `count()[20s] / count()[2s]` with `above = 2` as its traffic fell.
It was SAFE, and its page resolved, as soon as the short window was empty. The same went for a region.

**The cause.** A division by an empty window's count was always "too few records", which makes a group SAFE. The fix for [ratios with no successes](bug-all-failing-customer-is-safe.md) had covered only divisions by other sums.

**The fix.** If the window that reaches furthest back has records, and the value is infinite on the far side of its limit, the group is out of its domain. It goes on firing, or else is UNCERTAIN.
A burn rate whose short window is empty is not infinite, and a new customer has an empty baseline, so both are SAFE as before.

**The test.** `a_ratio_that_grows_as_its_divisors_window_empties_is_not_back_once_it_has`.

**What it cost.** A rule that is not grouped by record fields has no zone while it divides by an empty window other than that first one, so its sites push their sums for that time.
