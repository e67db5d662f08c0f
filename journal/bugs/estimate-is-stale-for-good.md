# The estimate could be stale without bound

**Fixed.** A heartbeat now also carries the sums of a mean or quantile once the site's own value or count has moved by 5%. So each site's part of an estimate is at most a lease old, or else within 5%. The test is `the_estimate_of_a_mean_is_at_most_a_lease_old`.

The rest of this page is from before that.

Found by a tester of the clients and connectors, on real processes.

**How it showed.** Five minutes after the last error, with a window of 5 s, `safezone_rule_value`, the API's `estimate` and the chart still gave 205 a second for `rate(status >= 500)` with `above = 1000`.
The documents say that an estimate is up to a lease old. Statuses and pages were right.

**Cause.** The estimate adds up the sums that came with each site's floors. A site states a flat floor afresh only when its margin has moved by a good part of the distance to the limit. So a value that is far from its limit can change a great deal unseen.

**Fix.** If the sums of a total have changed, the site states its floors afresh in the heartbeat that it sends anyway, as it always has for a sloping floor. Where a floor lies has no bearing on safety.

**Cost.** No more messages, but each heartbeat now carries the sums and a floor of each total without keys whose sums have changed. On four calm sites, a tester measured 0.111 messages a second before and after. A heartbeat grew from 7 bytes to 15 with one total, 182 with 20 and 1,719 with 200.
With IP's headers and both ways, that is from 12 bytes a second to 13, 32 and 214. Near the limit nothing changed. The leader's load with 800 sites and many totals was not measured, and nor were the figures in [performance](../../docs/performance.md).

**What that left.** A mean that goes from 1% to 0 under a limit of 50% keeps its old estimate. The error is bounded by the distance to the limit, and its age is not.
The same fix would put every bin of every quantile and entropy into each heartbeat of a calm site, and change the traffic that nearly all measurements rest on, so it was not extended to them.
Leaving out an estimate that is over a lease old would blank the chart and the metric of every calm rule, since the leader cannot tell sums that have not changed from sums that were not sent.
A better fix has the site restate when its own value has moved by some part of itself. `POST /v1/rules/NAME/exact` gives the true value.
