# Input that was all late passed for strays after a fall in traffic

**Fixed.** Found by a tester of the connectors, with `all-late-input-passes-for-strays`. ff81bee6 is right.

**How it showed.** In an incident the good traffic was drained away, and the failures went on with late times. A window of 5 s emptied, and its page resolved 4.5 s before the site said `late_records`.

**Cause.** [A run of bad records](rejected-records-resolve-a-page.md) was a gap only if it came at least half as fast as the good ones of the last 10 s, although those had stopped.

**What failed.** A run was also made a gap once it had lasted a second, and twice as long as any pause of the good input. That [lost the page of an outage](outage-beside-strays-is-never-paged.md), which is worse, so it was undone. There was no time for another attempt.

If good records return before most of 10 s are late, such a small run is also forgotten. Keeping it would let strays beside a shipper that sends every 7 to 10 s hold a page for ever.

**Tests.** `few_late_records_are_a_gap_once_the_good_input_has_stopped`, `few_rejected_records_are_a_gap_once_the_good_input_has_stopped` and `few_late_records_stay_a_gap_when_the_good_input_returns` were expected to fail.

**The later fix.** [Sources now say what they cover](../sources.md). Such lines are a gap of their own size, so they can hold a page without losing that of an outage.
The tests are `few_such_lines_are_a_gap_once_the_good_input_has_stopped_and_stay_one` and `a_rule_is_not_safe_while_its_window_has_more_such_lines_than_records`.
