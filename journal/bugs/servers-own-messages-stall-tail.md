# A burst of a server's own messages stalled `tail`

Found by the outside review of a8ed07c0.

**How it showed.** nginx wrote 20,000 errors to the access log. `tail` made 40,000 requests, and did not send the failures behind them for a long while.

**The cause.** An empty body under a batch's key says that its halves stand for it. The site gives the same answer to lines that it steps over, so those were halved down to single lines.

**The fix.** `tail` knows whether it has sent the empty body itself. For a batch that an earlier run may have split, the site says whether the body that it has just read has no records.

**The test** is `lines_that_the_site_steps_over_take_one_request_also_after_a_restart`.
