# `tail` of an empty log reported a loss

**Fixed.** Found by a tester of the connectors' fixes, and caused by ce6b95c5. Its script is `tail_of_an_empty_log_reports_a_loss`.

**How it showed.** Each restart made the site UNCERTAIN for a lease.

**The cause.** `access_api.log.1` passed for a possible rotation of `access.log`.

**The fix.** The stamp must follow the log's name or stem at once.

**The test** is `another_log_that_is_begun_beside_an_empty_one_is_no_loss`.
