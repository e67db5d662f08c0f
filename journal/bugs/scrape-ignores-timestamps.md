# `scrape` ignored timestamps, and paged for steady traffic

**Fixed.** Found by the outside review of a8ed07c0, with the script `scrape_ignores_timestamps_and_pages_for_steady_traffic`.

**How it showed.** An exporter renewed its counters every 7 s. A steady 100 a second read between 93 and 117, and a limit of 110 paged again and again.

**Cause.** A gain counted at the moment at which it was seen.

**Fix.** Each gain of a cached series is let out evenly, over the time between its timestamps. An older page is no reset, and timestamps that stand still cover nothing. [The design](../scraped-series-and-time.md) has the options.

**Test.** `a_page_that_is_renewed_now_and_then_gives_steady_gains_in_either_format`, its two neighbours, and `through_gaps_resets_pauses_and_cached_pages_no_page_opens_or_ends_against_prometheus`.

**Cost.** A rise on such a page shows up to one period later, and at most a minute. An exporter whose timestamps move only with its counters lags while all of them are idle.
