# A new rule with a short window pages beside a `scrape` that reads seldom

**Fixed.** Found by a tester of the connectors, with the script `new-short-rule-beside-a-slow-scrape`. It is what is left of [a long `--every`](scrape-at-a-long-interval-pages-for-steady-traffic.md).

**How it shows.** All rules have long windows, and `scrape` has `--every 10s`. A rule `rate()` above 130 over 15 s is applied. A steady 100 a second reads 67, 133, 100 and 140, and pages twice. It lasts for one old interval and one new window.

**Cause.** The new rule is filled from logged batches that each stand for 10 s. `scrape` learns of the shorter interval only from the answer to its next batch, which is as long.

**What was weighed.** Nothing was built. The site could log each such batch as too old for windows under five intervals, as it does after an outage. But that adds an age to every record,
and [a new rule does not yet heed all logged ages](another-teams-short-window-drops-records.md). It would also hide a failure from the new rule's mean, which the lumps do not harm.

**Fix.** `scrape` spreads an increase over short batches, and each [has its own date](../dated-batches.md). The log then has no lumps for a new rule to be filled from.

**Test.** `increases_are_spread_evenly_in_batches_of_two_seconds_and_add_up_exactly`. The script was not run again.
