# Beside a log, series were left out with no doubt

**Fixed, but for two sites that look alike.** Found by a tester of [the fix that leaves them out](scraped-counters-count-as-a-logs-requests.md).

**How it showed.** `rate()` was SAFE over a scraped server with ten times the log's traffic. Forty records that were posted by hand hid a site's series for 10 s. A site that moved from `tail` to `scrape` had no gap for the time between, once `tail` was retired, and was SAFE meanwhile if it had left with `--retire-on-stop`.

**Cause.** Series are left out because the log has the same requests, and nothing checked that it could have.

**Fix.** One batch with no name is no log. A log that leaves is waited for while series are left out for it, and when the last log ends, the series since its end are a hole. Series of a metric that no rule names are a doubt once they have had over twice the log's requests for a lease.

| For series that outnumber the log | |
|---|---|
| Count them | A counter of bytes would page every `rate()` |
| Doubt whenever any are left out | The shipped settings for nginx would be UNCERTAIN for good |
| Doubt when the excess is over `source_tolerance` | With a tolerance of 0, the exporter's own readings would do it |
| **Doubt when the excess outnumbers the lines, as malformed lines must** | A server that keeps most of its requests out of its log has the doubt too, until its rule has a `where` |

**Tests.** Those in `sources/tests/kinds.rs`.

**Cost.** The first two batches of a shipper with no name count beside their series, where only the first did.

**What is left.** Take a site with a log of 100 requests a second, and a counter that rises by 100. In one history both are of one server, and in the other of two. The site gets the same bytes.
`rate()` reads 100, which is low in the second. `rate()` with `where = "status > 0"`, if both have that label, reads 200, which is high in the first. The host's name does not tell, since `--name` replaces it and an exporter may run anywhere.

A tester found that the doubt also fell on a healthy log that is flushed every 30 s, and on an idle site with a lease of a minute. The second is fixed: the allowance for stray records is a rate.
For the first, the commit "Keep a loss that a source has told of, and take a log at its usual rate" lost to the opposite input: a log that had stopped for good was still not doubted after two minutes.
Until its next flush the one looks like the other, so the doubt stays, with the expected failure `a_log_that_is_seldom_flushed_is_not_outnumbered_by_its_own_exporter`. Learning the log's pause was not tried.
The same tester found the rule SAFE for 10 s after its site had been down for 12 s, since a scraper that lags counts for nothing. That has had no attempt, and has no test.
