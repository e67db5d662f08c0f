# A slow exporter's increases were all late

**Fixed.** Found by the outside review of ff81bee6. Its script is `scrape_of_a_slow_exporter_counts_nothing`.

**How it showed.** With pages that took 6.5 s, nothing fired.

**The cause.** The age ran from the start of one fetch to the end of the next.

**The fix.** It runs from end to end, and the interval that the site is told is at least the time of a fetch.

**The cost.** None.

**The test** is only `a_metric_that_leaves_the_page_is_a_gap_and_its_gains_have_their_true_age`, which checks ages but has no slow exporter.
