# One series that is NaN makes `scrape` drop the whole page

**Open.** Found by a tester of the connectors, with the script `one-nan-series-blinds-scrape`.

**How it shows.** An exporter prints NaN or -1 for one database's counter. Half of another's queries fail, and Prometheus fires. The rule is UNCERTAIN with `source_down`, and pages nobody.

**Cause.** A wanted counter that is negative or no number makes its page unreadable.

**What was weighed.** Nothing was built. Leaving out only that series is not enough: once it had a value it would count as new, with all of its past, or with all that it had gained meanwhile.
It needs a time of last reading for each series, which is now kept for each metric.

**Test.** `a_series_that_is_no_number_hides_no_other` is expected to fail. `a_page_that_cannot_be_read_is_refused_whole` requires today's refusal.
