# Imported alerts differed from Prometheus in ways that were not listed

**Partly fixed.** A tester of the clients found these at a8ed07c0, beside a real Prometheus.

**How it showed.** A label of 300 bytes had no alert. Observations beyond 9.2e12 did not count for a quantile. A group's `limit` and `query_offset` were dropped without a word.

**Cause.** Only `__series__` got the longest keys, every bound was read with six decimals, and the two settings were not read.

**Fix.** Every imported rule with keys has the longest. A limit of a million or more is compared with whole numbers. The two settings are listed as left out.

**Test.** `a_long_label_has_its_alert`, `observations_in_the_trillions_count_for_a_quantile` and `a_groups_limit_and_query_offset_are_listed_as_left_out`.

**What is left.**

- With `--site-label`, a site that lacks the label counts for no group of an alert for each series. `rules apply` warns. The cure is a default for a site's label, which rules do not have.
- A counter `x_sum` that rises while `x_count` stands still counts only once that rises. Reading the two apart would make `x_sum` a new series to a saved state, which would count its whole past. `a_counter_named_sum_counts_while_one_named_count_stands_still` is expected to fail.
- A counter's own label `le` does not tell its series apart.
- Observations beyond 9.2e12 still do not count under a limit of less than a million, and a key beyond 1,024 bytes has `too_many_groups`. `observations_in_the_trillions_count_under_a_small_limit` is expected to fail.
