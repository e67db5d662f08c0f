# A customer with no errors made its rule UNCERTAIN, and paged

**Fixed.** It came with [the fix for customers that have no success](group-that-never-had-a-value-is-safe.md), and was never released.

Found by a reviewer who tried to break the fix for [a customer that never had a value](group-that-never-had-a-value-is-safe.md).

**How it showed.** Two sites took only successful requests of one customer. Five rules by customer were UNCERTAIN with `out_of_domain` for good, and each raised `SafezoneUncertain`:
`mean(status >= 500)[2s] / mean(status >= 500)[8s]`, `log(mean(status >= 500))`, and `stddev(ms) / mean(ms)`, `cosine(ms, status)` and `abs(correlation(ms, status))` while `ms` was 0.
Under `ratio(errors, successes)` with `for = "1m"`, a customer with no success raised it within seconds.

**Cause.** Only a rule with a default zone could tell whether a group with no value pointed across its limit. Under any other rule, every such group was in doubt. The checker excused that for every formula.

**Fix.** A group is in doubt only if its value tends beyond the limit: 1/0 is infinite, the logarithm of 0 is infinitely low, and 0/0 tends nowhere. The ticket for such a group waits out the rule's `for`.
The checker works the tendency out for itself, and excuses no other doubt.

**Cost.** A formula that adds 0/0 to an infinite part is SAFE, as it was in the last release.

**Tests.** The story `a_healthy_key_is_safe_although_its_formula_has_no_value`, `only_a_value_that_tends_beyond_the_limit_may_hide_a_crossing`, and `a_group_with_no_value_pages_no_sooner_than_one_that_is_across`.
