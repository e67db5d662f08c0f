# A counter named `X_sum` never counted for an imported alert

**Fixed.** Found by the outside review of ff81bee6. It is in section 9 of that review's list, with no script.

**How it showed.** The rule was SAFE at 0.

**The cause.** The import took it for a part of a histogram.

**The fix.** Its records have a `__mean__` of 1, and an alert that reads no `_count` or `_bucket` of that name counts them too.

**The cost.** None.

**The test** is `a_counter_whose_name_ends_in_sum_counts`.
