# Another team's short window dropped a rule's timeouts

**Fixed.** Found by testers of the connectors and of the operator's tools, with `another_teams_short_window_drops_records` and `one_teams_short_window_drops_anothers_records`.

**How it showed.** A fifth of the requests timed out after 30 s, and were dated by their start. Another namespace added a rule with a window of 15 s. The timeouts were then late for every rule, and the first team's page resolved.

**Cause.** Without a `max_age`, the shortest window of all rules was the greatest age. That is meant for a backlog, and it also met a steady minority of old records, whose loss blinds no rule.

**Fix.** That age holds only while most of the site's last 10 s of input is older. Otherwise a record is late only if it is older than the longest window.

**What was weighed.** The longest window alone lets [a backlog count in a burn rate's short window](backlog-counts-in-the-short-window-of-a-burn-rate.md). Refusing the other team's edit would leave the same fault within one namespace.

**Test.** `a_short_window_turns_away_a_backlog_and_not_the_timeouts_that_a_longer_one_counts`.

**Cost.** A backlog counts in short windows as long as it is smaller than the fresh input beside it. If most records are old, a short window still turns them away for all, and the site's rules say `late_records`.
