# An unrelated failure blinded a counter that had yet to count

**Fixed.** Found by a tester of the fixes, with `unrelated-failure-blinds-a-declared-counter`.

**How it showed.** Beside a collector that always fails, a declared counter with no series kept its source down, and its first 1,500 errors were dropped.

**Cause.** [The first form of a fix](declared-metric-hides-an-outage.md) took every bare declaration beside a failure for hidden.

**Fix.** Only a metric that has had series can be hidden in that way.

**Test.** `another_collectors_failure_hides_no_metric_that_has_yet_to_count`. Only the script was seen to fail.
