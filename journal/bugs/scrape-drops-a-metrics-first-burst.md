# A metric's first burst was dropped

**A stated bias.** A metric that appears counts from 0, whatever its size: `a_metric_that_is_printed_late_counts_from_zero_whatever_its_size`. [The connectors](../connectors.md) has the design. What follows is from before that.

Found by a tester of the connectors' fixes, and caused by 4dac07eb. Its script is `scrape_drops_a_metrics_first_burst`.

**How it showed.** A counter that first appeared with 500, beside 100 other requests, counted nothing.

**The cause.** Only its size told a new metric from one that had been hidden since `scrape` began.

**The fix.** A metric that appears as the exporter's `NAME_up 0` ends was hidden, however small.
Only otherwise does its size decide, and if that leaves a count out, the site is told of a gap.

**What failed.** Taking any metric for new after ten minutes paged falsely after a longer outage, as a tester showed with `scrape_counts_a_long_hidden_past`. That was undone.

**What is left.** In that last case the two give the very same pages, so no fix is possible. Prometheus never counts a first value.

**The tests** are `the_first_burst_of_a_metric_that_is_printed_late_counts`, `a_first_count_that_may_be_a_long_past_is_a_gap` and `an_exporters_word_that_it_has_failed_counts_for_more_than_a_metrics_size_or_pace`.

**The cost.** The gap makes the site's rules UNCERTAIN for a lease.
