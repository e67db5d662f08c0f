# A site's restart left a failing customer SAFE for up to a minute past its deadline

**Fixed.**

Found by the outside review of `010f926`.

**How it showed.** Under `for = "1m"` with over 500 keys, any site's restart, a site that was briefly missing, or an edit of `max_groups` made a customer's wait start again. The scripts
`restart_puts_off_a_slow_alert` and `restart_restarts_for` (also `edit`) showed it, and so did the plans `restart-puts-off-a-slow-alert` and `missing-site-puts-off-a-slow-alert`.

**The cause.** To save messages, a calm key that the floors did not prove could stay uncut for seven heartbeats. One query then asked for all the ticks that it had missed. But sites keep
those ticks only in memory, and a wait starts only on the sums of every site.

**The fix.** Every open key is due in the round that finds it open, so its wait is in the store from its first tick. The policy's budget for showing a wait early has gone.

**The test.** The story `a_long_for_over_many_keys_ends_on_time_although_another_site_restarts`, and the two plans. All three fail without the fix.

**What it cost.** An order and an answer for each site, in each round that has an open key. The bound on a storm under a long `for` rises from 0.16 to 0.33 messages a second.
One run each of `safezone-lab backtest --scenario NAME --sites 100 --duration 8m --for 1m` gave, for each site and second:

| Scenario | Messages before | After | Bytes before | After |
|---|--:|--:|--:|--:|
| `customers-calm` | 0.129 | 0.133 | 39 | 70 |
| `customers-sparse` | 0.146 | 0.207 | 30 | 50 |

**What else was weighed.** Letting the answers travel with the next heartbeat would bound it at 0.22. But a restart in those 9 s would still lose the first tick, and the README's rule would
then fire after up to 81 s, where it has 80. Rebuilding past ticks from a site's log would mend a restart, and not a missing site. The first was [built later](../replies-that-wait.md), with a cut that keeps the 80 s.

**Review.** It was read, and no gap was found. Its cost is now in the README, the changelog and docs/performance.md, and three of the suite's targets have risen by it. Nothing was measured again.
