# A page that was cut in mid-number passed for a reset

**Fixed.** Found by the outside review of ff81bee6. It is in section 9 of that review's list, with no script.

**How it showed.** 30 requests counted as 1,234,540.

**The cause.** The last line needed no end.

**The fix.** A page without its last line feed is refused, unless the exporter has never sent one.

**What was tried.** By reasoning only: refusing every such page would blind `scrape` to exporters that Prometheus reads.

**The cost.** None.

**The test** is `a_page_that_is_cut_short_counts_for_nothing`, which was not run against the old code.
