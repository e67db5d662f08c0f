# Heavy weights made a sum overflow, and a firing rule was SAFE

**Fixed.** Such a batch gets 413.

Found by the outside review of ff81bee6, as `heavy_weights_wrap_a_sum_and_the_rule_is_safe`.

**How it showed.** 200,000 records of 0 or 10¹², each with the greatest weight, gave a negative variance.

**The cause.** Sums were sized for 2⁴⁵ records, which no fleet can send. With weights, 8,192 lines are that many.

**The fix.** `RuleSet::excess_weight` bounds what a batch adds beyond what its lines could add unweighted. A site takes 2³¹ of that in a window, and saves the count before the batch. A rule that is filled from the log has the same bound, and `short_log` beyond it.

**The test.** Those of `writer/tests/weights.rs`.

**The cost.** One more pass over a weighted batch, and one more fsync for a batch with any excess.

**What was weighed.** A bound on weights alone, or on each record's weighted term, needs no state. But each would refuse input that adds up exactly today, such as the script's control.
