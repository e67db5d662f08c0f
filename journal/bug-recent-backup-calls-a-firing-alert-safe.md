# An alert that a restored store has forgotten can still be SAFE

**Open.** The stories `an_alert_that_a_backup_of_seconds_ago_has_forgotten_is_not_safe` and `a_forgotten_alert_that_is_short_of_recover_at_is_not_safe` are expected failures.

**How it showed.** Both were found in the review of [the fix for restores](bug-restore-resolves-a-firing-page.md). Both need every coordinator to restart on the old store.

1. The backup is from the term of the incident, and its last word of any site is under 10 s and a lease old. The alert is SAFE and pending until its `for` is over again. Its page stays open.
2. The value is back over its limit, and only `recover_at` or `keep_firing_for` would have kept the alert firing. It is SAFE, which resolves its page.

**The cause.** In the first case, the store looks just as it does after a quick restart. In the second, the leader doubts only what is across the limit.

**What was tried.** Nothing was built. To doubt every cold start would mend the first, and make a value that crosses during an ordinary restart UNCERTAIN for all of its `for`.
To doubt all that is short of `recover_at` would mend the second, and keep a value that never crossed UNCERTAIN with no end. Sites could tell a restore from a restart, if they were told the
leader's last epoch and reported it. That needs a change to the wire.
