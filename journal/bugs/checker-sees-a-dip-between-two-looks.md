# The checker expected a dip between two looks to end the doubt after late records

**Fixed.** The mistake was the checker's. It was seed 5100479.

Found by a sweep of the simulator.

**How it showed.** A key of a rule with `for = "20s"` fired while its site turned records away. It was UNCERTAIN until it fired again, and the checker expected an answer a second sooner.

**The cause.** Such an alert is UNCERTAIN until it is back or its `for` is over. The checker ended that at any dip of the value. But the value is looked at only at intervals, and the guarantees say that a dip between two looks restarts no wait.

**The fix.** A dip that is shorter than the longest interval between two looks no longer ends that allowance. It still ends when `for` is over. The product is unchanged.

**The tests.** The plan `checker-dip-between-two-looks-ends-no-doubt` passes, and `a_dip_between_two_looks_prolongs_the_doubt_after_a_blind_spell_only_until_for_is_over` still fails a falsified record.

**Review.** The change was wider than its cause: it also passed over a short dip that fell on a look. Such a dip ends the allowance again,
and `a_dip_that_falls_on_a_look_ends_the_doubt_after_a_blind_spell` shows that.
