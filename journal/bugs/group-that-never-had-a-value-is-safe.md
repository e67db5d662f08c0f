# A customer whose every request failed from the start was SAFE

**Fixed.**

Found by a reviewer who tried to break the fix for [a customer whose every request fails](all-failing-customer-is-safe.md).

**How it showed.** It was found in the review of [the fix for groups that fire already](all-failing-customer-is-safe.md). Under `ratio(errors, successes)` by customer, a customer that had its
`min_records` and no success had no value. It never fired and was served as SAFE. The same went for one that lost its last success while it waited out `for`.

**The cause.** A group with no value is not across, and a key that was not across had no status of its own.

**The fix.** Such a group is UNCERTAIN with `out_of_domain`, and replicas keep that change in force until the leader ends it. Its rule is UNCERTAIN too, unless a group fires, and pages for that in either case.
That reason of the rule's casts no doubt on any other key. `Condition::may_hide_a_crossing` says which sums these are, for the leader, `rules test` and the backtest's rivals.
`audit` needed no change, since such a status names no cut.

**What is still SAFE.** A group whose value tends nowhere, as 0/0 does, or away from the limit. [At first](healthy-group-with-no-value-pages.md) that held only for plain ratios.

**The tests.** The story `a_key_that_has_never_had_a_success_is_not_safe`, and the plan `customer-with-no-success`, which asks replicas for every customer through a takeover and an edit.
The checker now refuses SAFE for such a group, and UNCERTAIN for any other.

**What it cost.** With a low `min_records`, one small customer whose only request fails makes the rule UNCERTAIN for a window. `mean(errors)` would have fired for it.
The sites push each such key, as they do one that fires. A standby of the release before answers UNCERTAIN for the other keys meanwhile.

**Review.** Grouped formulas were run on real processes with healthy customers, which showed [a new bug](healthy-group-with-no-value-pages.md). `safezone status` and the dashboard's overview
did not name the groups that have no value, and now do. They are [counted](groups-with-no-value-are-not-counted.md) too. Takeovers, missing sites and the pager's search for forgotten groups were read, and held.
