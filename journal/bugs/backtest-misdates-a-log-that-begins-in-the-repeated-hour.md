# `backtest` misdated a log that begins in the repeated hour

**Fixed.** Found by the outside review of ff81bee6. Its script is `backtest_misdates_a_log_that_begins_in_the_repeated_hour`.

**How it showed.** Steady traffic showed an outage of an hour.

**Cause.** A first time with no zone was always taken for the earlier of autumn's two like hours.

**Fix.** Such a log is surveyed both ways, and the reading with less disorder and no hole wins. If they fit alike, it warns.

**Test.** `a_log_may_begin_in_either_of_autumns_two_like_hours`.
