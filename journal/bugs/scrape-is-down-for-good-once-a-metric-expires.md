# A metric that expired left its source down for good

**Fixed.** The tests of pace are gone, and only `--up` speaks of health. [The connectors](../connectors.md) has the design. What follows is from before that.

Found by a tester of the connectors' fixes, and caused by 4dac07eb. Its script is `scrape_is_down_for_good_once_a_metric_expires`.

**The cause.** Exporters drop idle metrics, and every absence had become a gap.

**What failed.** The first fix called a metric idle after a longer pause than any that it had risen from. The script still failed, since the wait for its first error counted as such a pause.

**The fix.** Only pauses between two rises count, and 45 s is always enough. A metric that leaves as the exporter says that it has failed is never idle.

**What is left.** If an exporter hides a metric and says nothing, the pages are the same as if it had dropped it. An idle one then goes unnoticed. A busy one is a gap until it is back or
`scrape` restarts: giving up on it after a time would turn a doubt into a wrong SAFE.

**The tests** are `an_idle_metric_that_its_exporter_drops_is_no_gap` and `an_earlier_pause_does_not_make_a_gap_of_a_metric_that_expires`.
