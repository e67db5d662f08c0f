# `scrape` ignored timestamps, and paged for steady traffic

**Open.** Found by the outside review of a8ed07c0, with the script `scrape_ignores_timestamps_and_pages_for_steady_traffic`.

**How it showed.** An exporter renewed its counters every 7 s. A steady 100 a second read between 93 and 117, and a limit of 110 paged again and again.

**Cause.** A gain counted at the moment at which it was seen.

**What was tried.** 2ebb4924 let each gain of a cached series out evenly, over the time between its timestamps, and closed the script. A tester of the fixes then showed that a series which vanished lost what was held back, so a rule was SAFE and nobody was paged.
A new series paged twice, a crossing came 25 s late, and uneven periods made the source lag. That was worse than the false page, so it was undone. [The design](../scraped-series-and-time.md) has the other options.

**Test.** `a_gain_takes_as_long_as_its_timestamps_say` is expected to fail.
