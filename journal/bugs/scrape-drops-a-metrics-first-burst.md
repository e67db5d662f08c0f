# A metric's first burst was dropped

**Fixed.** Found by a tester of the connectors' fixes, and caused by 4dac07eb. Its script is `scrape_drops_a_metrics_first_burst`.

A counter that first appeared with 500, beside 100 other requests, counted nothing. The bound on a new metric was what the others had gained. It is now a thousand times that, and at least 1,000, with a warning beyond. The bound is a guess: a new metric and a hidden one differ only in size, so a larger burst is still dropped and a smaller past still counts.

**The test** is `the_first_burst_of_a_metric_that_is_printed_late_counts`.
