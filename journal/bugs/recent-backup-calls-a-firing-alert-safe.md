# An alert that a restored store had forgotten could still be SAFE

**Fixed.** [A narrower case](forgotten-alert-that-no-site-remembers-is-safe.md) is open.

Found by a reviewer who tried to break the fix for [restores](restore-resolves-a-firing-page.md).

**How it showed.** Both cases were found in the review of [the fix for restores](restore-resolves-a-firing-page.md). Both need every coordinator to restart on the old store.

1. The backup was from the term of the incident, and its last word of any site was under 10 s and a lease old. The alert was SAFE and pending until its `for` was over again.
2. The value was back over its limit, and only `recover_at` or `keep_firing_for` would have kept the alert firing. It was SAFE, which resolved its page.

**The cause.** In the first case, the store looked just as it does after a quick restart. In the second, the leader doubted only what was across the limit.

**The fix.** Once it is stored that such an alert fires, or no longer does, the leader leaves a reminder with the alert's first two sites: an epoch, and the alerts that fire. A site hands it to the next leader
with its first sums. If that leader has just started, and its store lacks the epoch, those alerts go on firing, and recover as their rules say. On an intact store no reminder counts, so an ordinary restart is as it was.

**What would not do.** To doubt every cold start would make a value that crosses during an ordinary restart UNCERTAIN for all of its `for`. To doubt all that is short of `recover_at` would keep a value that never crossed UNCERTAIN with no end.
Reminders for every rule with `for` broke the bound on traffic in `with_few_keys_every_wait_shows_within_a_lease_however_many_there_are`. A `for` of 10 s and two leases or more needs none: a recent backup has its wait, and an older one shows its age.

**The tests.** `an_alert_that_a_backup_of_seconds_ago_has_forgotten_is_not_safe`, `a_forgotten_alert_that_is_short_of_recover_at_is_not_safe` and `a_forgotten_alert_goes_on_firing_for_as_long_as_its_rule_says_and_no_longer`.
`an_alert_that_fired_and_recovered_since_the_backup_does_not_fire_again` shows that a reminder is taken back.

**The cost.** A new message in wire version 6, and one bit in each report. Two messages of up to 2 KB go out when such an alert starts or stops firing, at most once a second for each site. A calm fleet sends none.
If the coordinators die in the second between a recovery and its reminder, and the store is then restored, the alert fires until it has recovered again, as it would from a backup of that moment.

**Review.** [One site could forge a reminder](one-site-forges-a-reminder.md), and [reminders were lost](reminders-are-lost.md) in two ways. Both are mended, so three sites are now told, and they save it.
A stale reminder counts only if the store is older still, and is then no worse than a backup of its moment. No site is sent one while nothing fires: the only transcripts that changed are the two in which an alert with `for` fires.
The story of a restore gained cases and lost none.
