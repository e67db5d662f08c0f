# A metric that expired left its source down for good

**Fixed.** Found by a tester of the connectors' fixes, and caused by 4dac07eb. Its script is `scrape_is_down_for_good_once_a_metric_expires`.

Exporters drop idle metrics, and every absence had become a gap. A metric that leaves after a longer pause than any that it has risen from is now idle. The cost: an outage that hides only such a metric goes unnoticed.

**The test** is `an_idle_metric_that_its_exporter_drops_is_no_gap`.
