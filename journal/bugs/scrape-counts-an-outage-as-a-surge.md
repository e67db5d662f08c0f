# What a metric gained while it was off the page counted as a surge

**Fixed.** What a series gained off the page is spread over that time, and its absence is no outage: `what_a_metric_gains_while_it_is_off_the_page_has_its_true_age`. [The connectors](../connectors.md) has the design. What follows is from before that.

Found by the outside review of ff81bee6. Its script is `scrape_counts_an_outage_as_a_surge`.

**How it showed.** A steady 100 a second read as 260. If one of several metrics left the page, which has no script, its rules were also SAFE meanwhile.

**The cause.** One time stood for all metrics, and moved on with every page.

**The fix.** Each metric has the time when it was last read, and its gains go in a batch of that age. The source is down while a metric that it has had is absent, unless another shows that the exporter has started again, or it [was idle](scrape-is-down-for-good-once-a-metric-expires.md).

**The cost.** A busy metric that is taken off the page for good makes rules UNCERTAIN until it returns or `scrape` restarts.

**The test** is `a_metric_that_leaves_the_page_is_a_gap_and_its_gains_have_their_true_age` (it uses the new modules, so only the script was seen to fail before the fix).
