# An imported `== 0` missed a counter that had always stood still

**Fixed.** Found by the outside review of ff81bee6. Its script is `imported_alert_misses_a_counter_that_stands_still`.

**How it showed.** Prometheus fired for the key, and the rule was SAFE.

**The cause.** `scrape` sent nothing for a series that had not risen, so no site learned of its key.

**What failed.** Records of the weight 0 alone changed nothing, since a site took a row of zeros for no record.

**The fix.** The imported rule [counts lines](../absent-series.md), and `scrape` then sends such records.

**The test** is `a_key_that_has_always_stood_still_fires`, with `a_series_that_stands_still_is_made_known`.

**The cost.** The alerts must be imported again. As in Prometheus, the key fires for as long as its series stands still on the page.
