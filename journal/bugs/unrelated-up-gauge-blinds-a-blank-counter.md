# An unrelated `NAME_up 0` blinds a counter that has yet to count

**Fixed.** Only the series that `--up` names speaks of health: `only_the_series_that_up_names_speaks_of_health`. [The connectors](../connectors.md) has the design. What follows is from before that.

Found by a tester of the fixes, with `scrape side`.

**How it shows.** The only wanted metric is an error counter with no series. The server is well, and an unlabelled `replica_up` turns 0. The site's rules are UNCERTAIN until that gauge is 1 or an error counts.

**Cause.** [A fix](declared-counter-blinds-after-an-exporters-restart.md) takes any unlabelled `NAME_up 0` for the failure of the whole exporter, if no wanted metric has a series. Without it, a server that is down was SAFE.

**What was tried.** Nothing: there was no time.

**Test.** `an_unrelated_gauge_of_health_hides_no_metric_that_has_yet_to_count` is expected to fail.
