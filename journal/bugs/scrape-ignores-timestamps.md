# `scrape` ignored timestamps, and paged for steady traffic

**Open.** Found by the outside review of a8ed07c0, with the script `scrape_ignores_timestamps_and_pages_for_steady_traffic`.

**How it showed.** An exporter renewed its counters every 7 s. A steady 100 a second read between 93 and 117, and a limit of 110 paged again and again.

**Cause.** A gain counted at the moment at which it was seen.

**What was tried.** 2ebb4924 let each gain of a cached series out evenly, over the time between its timestamps, and closed the script. A tester of the fixes then showed that a series which vanished lost what was held back, so a rule was SAFE and nobody was paged.
A new series paged twice, a crossing came 25 s late, and uneven periods made the source lag. That was worse than the false page, so it was undone. [The design](../scraped-series-and-time.md) has the other options.

**The second try** held nothing back. In the commit "Take a page that repeats its timestamps for no reading", the source's coverage trailed as a buffered log's does, and each gain was sent at once, dated over the time that it took.
That closed the script, and passed all four cases that had undone the first try. These opposite inputs were then run on real processes, with that steady 100 a second:

| Rule | Before | With it |
|---|---|---|
| Above 110 | Pages again and again | SAFE |
| Above 88, for 20 s | Pages | **SAFE, and never pages** |
| Above 97 | Pages again and again | The same |
| Below 88 | SAFE | FIRING half of the time, with no page |

The newest seconds are always lacking, and no hole is filled to keep a high count across. A lost page is worse than a false one, so it was undone too.

**Why dating cannot mend it.** A gain of 700 that counts at once moves a rate over 30 s by 23, however it is dated. So the value sweeps a range of 23, and dating only chooses where that lies. One that ends under 110 begins under 87, and loses pages that 93 to 117 does not.
A steady value needs the gain to be held back, which was the first try, or records to be made up before they are read, as Prometheus extrapolates. What is left to try is for the leader to fill a trailing hole under high totals too.

**Test.** `a_gain_takes_as_long_as_its_timestamps_say` is expected to fail.
