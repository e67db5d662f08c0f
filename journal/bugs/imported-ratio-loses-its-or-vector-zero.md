# An imported ratio lost its `or vector(0)`

**Fixed.** Found by the outside review of ff81bee6. Its script is `imported_ratio_loses_its_or_vector_zero`.

**How it showed.** A total outage paged nobody.

**The cause.** It was dropped after any expression.

**The fix.** It is dropped only if the verdict is the same. Otherwise the alert is skipped, with the reason. No translation exists: absent series give 0 and fire, series that stand still give NaN and do not, and both have the same sums.

**The cost.** Such an alert must be written by hand.

**The test** is `what_has_no_counterpart_is_skipped_with_the_reason`.
