# A `scrape` that started in an outage counted the whole past

**Fixed.** Found by the outside review of ff81bee6. Its script is `scrape_started_in_an_outage_counts_the_whole_past`.

**How it showed.** 50 million old requests counted as new, and ended an incident.

**The cause.** The first page was the baseline of every metric, even if it had none.

**The fix.** Each metric has its own baseline, in `scrape/metrics.rs`. One that appears undeclared counts from 0 unless it is over [a thousand times](scrape-drops-a-metrics-first-burst.md) what the other metrics gained in that interval.

**What was tried.** By reasoning only: never counting a new metric would miss the first panic, since many exporters print a metric only once it has counted.

**The cost.** A new metric whose first count is larger than that loses it, as in Prometheus. A new series of a known metric still counts from 0, as promised, even if it was only hidden.

**The test** is `a_metric_that_the_first_page_lacks_does_not_count_its_past` (it uses the new modules, so only the script was seen to fail before the fix).
