# An imported matcher missed a label with a dot

**Fixed.** Found by the outside review of a8ed07c0, with the script `imported_matcher_misses_a_label_with_a_dot`.

**How it showed.** Prometheus 2 knew the label `http.status` as `http_status`, and fired. The imported rule was SAFE at 0.

**Cause.** Labels got underscores only if their metric's name needed them.

**Fix.** A record has each such label under both names. `__series__` and `--up` know it with underscores. A series' identity is as it was, so a saved state goes on.

**Test.** `a_label_with_a_dot_is_also_found_with_underscores_whatever_its_metric_is_called`.

**Cost.** An alert for each series that has such a label gets a new key once.
