# An unrelated failure blinded a counter that had lost its series earlier

**Fixed.** Found by a tester of the connectors, with `declared-counter-blinds-after-exporter-restart`. ff81bee6 is right.

**How it showed.** An exporter restarted, and then only declared its counter of errors. When an unrelated collector failed later, the site's rules became UNCERTAIN for good, and another rule's page never resolved.

**Cause.** [A fix](unrelated-failure-blinds-a-declared-counter.md) spared only a metric that had never had a series.

**Fix.** A failure hides a declared metric only if that had series when it was last read.

**Test.** `another_collectors_failure_hides_no_metric_that_had_lost_its_series_before`.
