# An imported comparison with the past pages until there is a past

**Open.** Found by a tester of the connectors. Its script is `imported_surge_pages_everyone_for_a_whole_offset`.

**How it showed.** `now > 2 * an hour ago` pages for every key in the first hour.

**The cause.** The time before the sites' first record passes for 0.

**A fix to try.** Treat the time before a source's first batch as a gap.

**What was tried.** No code. A condition that the past is not 0 would miss a counter that had stood still, for which Prometheus fires.

**The test** is `a_comparison_with_the_past_does_not_fire_before_there_is_one`, which is expected to fail.
