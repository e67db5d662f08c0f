# An imported alert on one `le` counts series that lack that bound

**Open.** Found by the outside review of ff81bee6, which saw it once and has no script for it.

**How it shows.** Prometheus selects only the series that have a bucket with that bound. The imported rule counts the others too.

No fix has been tried yet. `a_single_bound_leaves_out_the_series_that_lack_it` shows it, and is expected to fail.
