# A slow keyed rule was late to get a status after a loss of power

**Fixed.** Found by [the outside check](../outside-check-of-the-ledger.md). Two causes of such a delay are mended. That they are the ones behind the two failed runs is not proved.

**How it showed.** `checks/operations.py NEW_FOLDER --trial power-losses` gave a keyed rule with `for = "24s"` only 503 for up to 4.5 s with seed 4417, and for 6.9 s with seed 7331 at `7758a83e`. The other rules were answered.

**The trace.** The record of seed 4417 was at hand, and the other was not. The first report blamed the loss of some sites, which was wrong: each gap followed the loss of *all* nodes.
The new leader served the other rules 1.5 to 2.0 s after the power came back, and the slow rule 0.7 to 1.6 s after those.
Stories in which only sites lose power, at 10 moments and for 8 lengths, show no gap at all.

At `3df884b9` both seeds already passed, and in 35 more blackouts on busy cores the slow rule was never over 0.6 s behind. So the frequent delay had gone with some commit between.
400 stories with random blackouts, restarts and lost reports still had it up to 1.6 s behind, for three reasons.

| Cause | Cost | Now |
|---|--:|---|
| A lost chunk of a slow rule was asked for again only after 700 ms, since such a rule "can wait" | 0.7 s each | It can wait only while it has a status to serve |
| In its first round, it waited 1 to 1.4 s for each tier of large sites, even for a single open key | up to 1.4 s each | After a takeover, all tiers together get 350 ms, unless over 500,000 directives hang on them |
| Restarted sites have no table for the last heartbeat, so the first cut is at a tick yet to come | up to 0.8 s | The same. It is within the 3 s |

**The test.** `a_slow_rule_soon_has_a_status_after_a_blackout_although_reports_are_lost` takes up to 2.85 s without the two changes, and 2.2 s with them. A second of either is the election's.
