# An imported quantile fired at the histogram's highest bound

**Fixed.** Found by the outside review of ff81bee6. Its script is `imported_quantile_fires_at_the_top_bound`.

**How it showed.** A false page, with a made-up value.

**The cause.** Observations in `+Inf` were put at twice that bound.

**The fix.** Those records also have `__highest__`, and the rule takes the smaller.

**What was tried.** By reasoning only: moving `__observed__` itself would have silenced hand-written rules whose limit is the highest bound.

For a strict `<` it adds the field's least step, since a record at a bound counts as under it.

**The tests** are `a_quantile_ends_at_the_histograms_highest_bound_and_no_sooner` and `a_quantile_beyond_the_highest_bound_is_not_under_it`.
