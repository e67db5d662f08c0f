# A forgotten alert was SAFE if its sites had restarted, or the store had lost its rule too

**Fixed.** Both were left by the fix for [the recent backup](recent-backup-calls-a-firing-alert-safe.md).

Found by a reviewer who tried to break the fix for [a recent backup](recent-backup-calls-a-firing-alert-safe.md).

**How it showed.** An alert fired only because of `recover_at`, and the store was restored from before it. It was SAFE, which resolves its page, if the sites had restarted too, or once its lost rule was applied again.

**The cause.** A site kept its reminder only in memory. And the leader looked at a reminder once, when the store had no such rule, and then had the site drop it.

**The fix.** A site saves its reminder. The leader keeps the alerts that it cannot place, and tries them again at each edit of a store that is behind.

**The tests.** `a_forgotten_alert_is_not_safe_although_the_sites_that_remembered_it_have_restarted`, `a_forgotten_alert_goes_on_firing_once_its_lost_rule_is_applied_again`, and on real processes
`an_alert_that_the_backup_lacks_goes_on_firing_although_every_site_has_restarted`.

**The cost.** One small file is replaced at three sites when such an alert starts or stops firing, at most once a second.

**Review.** With three coordinators, etcd and Alertmanager, a rule and a key were held by `recover_at`, another key had recovered, and the leader had been replaced. Every process was then restarted on a backup from before all that,
and one site had lost its reminder. Both alerts went on firing, nothing resolved, and the key that had recovered did not fire again.

**The site's part, attacked** by reading. The file is replaced whole, so a power loss leaves the old reminder or the new one, and each has its epoch. A damaged or oversized file counts as none.
A save that failed on a full disk [was not tried again](reminder-is-not-saved-again.md), which is fixed.
