# A reset after an exporter's outage left no hole

**Fixed.** Found by the outside review of a8ed07c0, with the script `reset_after_an_exporters_outage_leaves_no_hole`.

**How it showed.** An exporter was down for 20 s and came back restarted. That time counted as covered with next to no requests, and steady traffic paged as a fall.

**Cause.** The absence was measured from the last attempt, and not from the last reading.

**Fix.** It is measured from the last reading. A series that has gone counts as a reset too, since a restarted exporter may have other labels.

**Test.** `a_reset_after_a_time_with_no_reading_is_a_hole_and_one_that_it_sees_at_once_is_not`, which has the cases of the test that it replaces.
