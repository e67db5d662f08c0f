# A backtest reported broken promises for a rule that is grouped by site

**Fixed.**

Found by a tester who tried [variants of the fixed bugs](../variants-of-the-fixed-bugs.md) on real processes.

**How it showed.** `safezone backtest` was given two logs and a rule with `by = ["site.name"]`. The statuses were right, but it reported 12 broken promises, and its count of alerts and their delays were wrong.

**The cause.** To save memory, a replay keeps a site's own sums for its checker only if that site goes down. So the checker held each site's status against the whole fleet's records.

**The fix.** It keeps every site's sums if some rule selects or groups sites.

**The test.** `a_rule_for_each_site_is_judged_by_that_sites_own_records`.

**What it cost.** A backtest of such a rule takes memory for each site and tick.

**Review.** A second reader accepts the change to the oracle, by reading. Keeping more sums only lets the checker judge more, and other rules may still leave out only a site that was down.
A rule that is grouped by site is no longer held to that. But the checker still refuses a SAFE or FIRING that leaves out one of its own sites, and a group has just one site here, so a partial finding has no other to drop.
