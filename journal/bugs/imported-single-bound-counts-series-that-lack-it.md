# An imported alert on one `le` counted series that lacked that bound

**Fixed.** Found by the outside review of ff81bee6, which saw it once and has no script for it.

**How it showed.** Prometheus selects only the series that have a bucket with that bound. The imported rule counted the others too.

**The cause.** A record named only its own bucket.

**The fix.** It lists its series' bounds in `__bounds__`, and the rule tests that.

**The test** is `a_single_bound_leaves_out_the_series_that_lack_it`.

**The cost.** A histogram's records are longer by that list.
