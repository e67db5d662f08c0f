# An unrelated failure blinded a counter that had lost its series earlier

**Fixed.** Found by a tester of the connectors, with `declared-counter-blinds-after-exporter-restart`. ff81bee6 is right.

**How it showed.** An exporter restarted, and then only declared its counter of errors. When an unrelated collector failed later, the site's rules became UNCERTAIN for good, and another rule's page never resolved.

**Cause.** [A fix](unrelated-failure-blinds-a-declared-counter.md) spared only a metric that had never had a series.

**Fix.** A collector's failure hides a declared metric only if that had series when it was last read.

**What failed.** At first that held for `NAME_up 0` too, so a server that restarted and then went down was SAFE. A tester of the fixes showed that with `blank-counter-hides-nginx-up-0`.
The failure of a whole exporter now hides any metric that has ever had series, and all if none has any: `the_failure_of_a_whole_exporter_hides_a_metric_that_had_lost_its_series_before`.

**Cost.** An unrelated `NAME_up` that falls to 0 does so too, and the site is UNCERTAIN until that metric has a series.

**Test.** `another_collectors_failure_hides_no_metric_that_had_lost_its_series_before`.
