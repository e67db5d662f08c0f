# `scrape` took a failed exporter for up if it still declared its metric

**Fixed.** Found by a tester of the connectors, with `declared-metric-hides-an-outage`.

**How it showed.** The page had `app_up 0`, a `# TYPE` line and no series. A live page resolved, and the outage's gains then paged as a surge. ff81bee6 has it too.

**Cause.** A declared metric counted as read.

**Fix.** One with no series is absent while the exporter tells of more failures than when it was last read.

**Test.** `a_failed_exporter_hides_a_metric_although_it_still_declares_it`.

**Cost.** A `scrape` of only such a metric is down until it has a series, if another collector of that exporter has failed from the start.

**What is left.** An outage that hides only some of a metric's series is not noticed.
