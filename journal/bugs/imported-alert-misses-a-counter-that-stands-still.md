# An imported `== 0` misses a counter that has always stood still

**Open.** Found by the outside review of ff81bee6. Its script is `imported_alert_misses_a_counter_that_stands_still`.

**How it showed.** Prometheus fires for the key, and the rule is SAFE.

**The cause.** `scrape` sends nothing for a series that has not risen, so no site learns of its key.

**A fix to try.** Have a site take a record of weight 0 as a sign of its key, and have `scrape` send one now and then.

**What was tried.** `scrape` sent such a record every 10 s. The script still failed, since a site takes a row of zeros for no record, so that was taken out again.

**The test** is `a_series_that_stands_still_is_made_known`, which is expected to fail.
