# An imported share left out the series that lacked its label

**Fixed.** Found by the outside review of ff81bee6. Its script is `imported_ratio_leaves_out_series_without_the_label`.

**How it showed.** It was 1.0 for 0.01. Likewise, with no script, the label in `mean > x and rate({label}) > y` narrowed the mean.

**The cause.** A mean counts only the records that have the fields of the rule.

**The fix.** Every label has the default `(none)`, and each test is spelled so that it treats that as PromQL treats the empty text. The second fields for grouped labels are gone.

**The cost.** A label whose value is really `(none)` passes for absent.

**The test** is `a_series_that_lacks_a_label_counts_and_leaves_no_doubt`, with `a_label_in_one_comparison_does_not_narrow_the_other`.
