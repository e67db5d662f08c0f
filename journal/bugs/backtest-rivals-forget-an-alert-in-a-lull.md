# In `backtest`, the rivals forgot that a rule fires when it had no value for a moment

**Fixed.** The product's own protocol never had it.

Found by a tester of the operator's tools, on real processes.

**How it showed.** Under `--compare`, a rule that fired at 100% errors had a lull. The three rivals then said SAFE, and waited out its `for` again. The checker listed that against them, which made the comparison unfair.

**The cause.** For a rule with no groups, they took "no value" for a value that is back.

**The fix.** A rule that fires goes on firing while it has no value.

**What it cost.** Nothing.

**The test.** `no_rival_forgets_in_a_lull_that_a_rule_fires`.
