# An alert on a label that only failures have never resolved

**Fixed.** Found by a tester of the connectors. Its script is `imported_matcher_on_an_errors_label_never_resolves`.

**How it showed.** It was UNCERTAIN with `no_keys` whenever all was well.

**The cause.** Tested labels were required.

**The fix.** They have [a default](imported-ratio-leaves-out-series-without-the-label.md).

**The cost.** A label that an exporter renames goes unnoticed, as in Prometheus.

**The test** is `a_series_that_lacks_a_label_counts_and_leaves_no_doubt`.
