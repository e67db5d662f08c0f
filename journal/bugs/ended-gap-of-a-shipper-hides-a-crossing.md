# A shipper's gap that has ended hides a crossing

**Open.** Found by a tester of the fixes, with the script `ended_gap_of_a_shipper_hides_a_crossing`.

**How it shows.** A healthy site's shipper once reports a possible loss with `?gap_ms=`. Later another site fails, and takes a customer to 7.7% against a limit of 5%, with every site reachable. The keyed rule stays SAFE, the key is UNCERTAIN with `source_down`, and in one long run the page came 308 s late.
At 6.2% a rule without keys misses its page too. It came with [c8ab5343](stopped-scrape-raises-a-page.md), and ff81bee6 pages in 0.5 s.

**Cause, by reading.** `is_restart` in `monitor/presumed/restarts.rs` takes any source's gap that has stopped growing for a restart, for as long as it is in the window. The healthy site's records are stretched over it, and dilute the failure.
And `summarize` in `monitor/summary.rs` gives the rule no reason for a key that is held back on a whole cut.

No fix has been tried yet. `a_shippers_gap_that_has_ended_hides_no_crossing` shows the missed page, and is expected to fail.
