# A customer whose traffic had ended fired for ever

**Fixed.** It came with [the fix for customers whose every request fails](all-failing-customer-is-safe.md), and was never released.

Found by a tester who tried [variants of the fixed bugs](../variants-of-the-fixed-bugs.md) on real processes.

**How it showed.** A customer fired under `rate(errors) / rate(successes)`, and then sent nothing more. Its page never resolved, although the same rule written with `ratio` resolved after a window.
Under `1 / sum(x)` or `log(count())`, such a customer kept its rule UNCERTAIN for good. Made-up keys would have piled up in the same way.

**The cause.** A group that fires goes on firing while it has its `min_records` and no value. With `count`, `sum` or `rate` that setting is 0, so a group with no records at all still had enough.

**The fix.** Sums that are all 0 and have no value are too few records, whatever the formula. A rule without groups is UNCERTAIN as before, now with `too_few_records`. The checker's oracle had the same mistake.

**The tests.** The story `a_key_whose_traffic_has_ended_does_not_go_on_firing`, and for the checker `a_group_is_back_once_it_has_no_records_and_not_while_its_value_is_infinite`.

**What it cost.** Nothing. A group under `log(count())` with `below` resolves when its last record has gone, as it did in the last release. `count()` with `below` is the rule for silence.

**Review of the oracle's change.** It stands. A group with no records and no value was always promised SAFE, and to keep one firing whose value is infinite asks more of the product, not less. The oracle still uses its own arithmetic.
