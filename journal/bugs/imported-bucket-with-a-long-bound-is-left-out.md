# A bucket with a long or tiny bound was left out

**Fixed.** Found by the outside review of ff81bee6. Its script is `imported_bucket_with_a_long_bound_is_left_out`.

**How it showed.** A share was 0.5 for 1.0.

**The cause.** The record's bound was rounded to six decimals, and the test's was not.

**The fix.** Both are rounded by the same code. A bound or a quantile's limit under 0.001 gets a field with twelve decimals.

A mean under a microsecond was 0 in the same way. `scrape` now gives what the rounding takes off as `__mean_rest__`, and the rule adds that.

**The cost.** One more field. A mean is kept to twelve decimals.

**The tests** are `a_bucket_counts_whatever_its_bound` and `a_mean_under_a_microsecond_counts`.
