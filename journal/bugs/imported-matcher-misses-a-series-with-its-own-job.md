# An alert on `job` missed series that had a `job` of their own

**Fixed.** Found by the outside review of ff81bee6. Its script is `imported_matcher_misses_a_series_with_its_own_job`.

**How it showed.** The rule was SAFE at 0.

**The cause.** A series' labels replaced the target's.

**The fix.** The target's win, and the series' become `exported_NAME`. `--honor-labels` is Prometheus's setting for the other way.

**The cost.** An upgrade step for those who relied on the other way.

**The test** is `a_series_has_the_labels_that_prometheus_would_give_it` (it uses the new modules, so only the script was seen to fail before the fix).
