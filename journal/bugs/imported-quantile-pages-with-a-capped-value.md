# An imported quantile's value was capped

**Fixed.** Found by the outside review of ff81bee6. Its script is `imported_quantile_pages_with_a_capped_value`.

**How it showed.** It was 200 for 3,000.

**The cause.** The rule's bounds ended at twice the limit, or 10.

**The fix.** They run from a hundredth of the limit to a thousand times it.

**The cost.** 16 or 17 bounds, where there were 12 or 13.

**The test** is `a_quantile_ends_at_the_histograms_highest_bound_and_no_sooner`.
