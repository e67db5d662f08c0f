# `--metric NAME` also read `NAME_total`

**Fixed.** Found by a tester of the connectors' fixes, and caused by 4dac07eb. Its script is `scrape_counts_a_metric_that_was_not_named`.

A rate doubled. The name now stands for its total only if it has no series of its own, at the cost of one more pass over the page.

**The test** is `a_name_that_has_series_of_its_own_does_not_stand_for_a_total`.
