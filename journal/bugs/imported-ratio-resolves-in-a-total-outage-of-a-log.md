# An imported ratio resolved when every request of a log failed

**Fixed.** Found by a tester of the connectors' fixes, and caused by abeabd31. Its script is `imported_ratio_resolves_in_a_total_outage_of_a_log`.

**How it showed.** Errors over successes was SAFE at 100% errors.

**The cause.** A log has no record for a series that stands still, so the divisor seemed absent.

**The fix.** `scrape` marks its records with `__names_all__`. Beside any record without that, a divisor with no lines stands still.

**The test** is `a_log_in_which_every_request_fails_fires_although_it_has_no_successes`.

**The cost.** One more field, and one more sum.
