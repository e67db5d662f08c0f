# `scrape` took a failed exporter for up if it still declared its metric

**Fixed.** The outside review of a8ed07c0 found that the right answer needed `--up`. With no flag, `scrape` now believes a gauge such as `nginx_up` while none of its metrics has a series: see `a_gauge_that_says_why_a_metric_is_hidden_is_believed_unasked`.
That takes no memory of earlier pages and no guess from a size. The first version believed any lone gauge, and one hidden metric was enough. A tester of the fixes showed that each of those lost a page. An exporter that hides a metric and says nothing still serves the very page of an idle one.

`--up` names any other series that speaks of health. [The connectors](../connectors.md) has the design. What follows is from before that.

Found by a tester of the connectors, with `declared-metric-hides-an-outage`.

**How it showed.** The page had `app_up 0`, a `# TYPE` line and no series. A live page resolved, and the outage's gains then paged as a surge. ff81bee6 has it too.

**Cause.** A declared metric counted as read.

**Fix.** One that has lost its series is absent while the exporter tells of more failures than when it was last read. First series that come with over 1,000 as a failure ends are its past.

**Test.** `a_failed_exporter_hides_a_metric_although_it_still_declares_it`.

**Cost.** A true first burst of that size, at that moment, is only a gap.

**What is left.** An outage that hides only some of a metric's series is not noticed, nor are [some in which `scrape` starts](scrape-that-starts-in-an-outage-is-up.md).
