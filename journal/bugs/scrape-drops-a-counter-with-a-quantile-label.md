# `scrape` told series apart by their names and labels, and not by their types

**Fixed.** Found by the outside review of ff81bee6. Its script is `scrape_drops_a_counter_with_a_quantile_label`.

**How it showed.** A counter with a label `quantile` never counted. Nor did an OpenMetrics family that was named without `_total`. A gauge named `_count` counted, or spoilt the page if it was negative. The last three have no script.

**The cause.** `# TYPE` was read only to refuse a gauge.

**The fix.** The declared type decides.

**The cost.** None.

**The test** is `a_series_counts_by_its_type_and_not_by_its_name_or_labels` (it uses the new modules, so only the script was seen to fail before the fix).
