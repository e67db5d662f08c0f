# After a restore, Alertmanager was told that a long-finished incident fires

**Fixed, unless Alertmanager has restarted since that incident began.** `010f926` has it too.

Found by a tester of the operator's tools, on real processes.

**How it showed.** A backup was taken during an incident, and restored after its end. While the rules were UNCERTAIN, for a lost edit or a missing site, Alertmanager fired `mean(x) = 200` although every record was 0. That notified on-call.

**The cause.** An open alert stays open while its rule is UNCERTAIN, and the leader repeats all open alerts. The backup had these open.

**The fix.** After a cold start, each page that is open in the store is *unconfirmed*, and is not sent to Alertmanager as firing. Its resolution is sent as ever. Any of these confirms it:

- A finding is across, whole or partial, or its grouped rule is FIRING and the group is not SAFE or UNCERTAIN.
- An Alertmanager lists it. So an incident that goes on does not lapse there while its rule is UNCERTAIN.
- An Alertmanager has started since the alert began, by `uptime` in `/api/v2/status`, and so may have forgotten it.
- An Alertmanager takes requests, but gives no list or no status.

**What would not do.** Treating these alerts like those [after a gap](bug-gap-pages-a-finished-incident.md) would lose a true page whenever a lone coordinator and its Alertmanager restart together.
The sites' bookmarks show a backup for what it is, but there are none without a webhook.

**What it cost.** A saved alert has a new field, which earlier releases ignore. While any is unconfirmed, each listing is followed by a request for the status.
An alert that a running Alertmanager never got, or that lapsed there in a stop of over 15 minutes, now waits for a finding that is across. Until then its rule is UNCERTAIN, and has a ticket or a site's.

**What is left.** The backup's incident still pages if Alertmanager has restarted since it began, or if the backup's notes lack a change that called for it. A ticket that is open in the backup is still sent until it is found to be over.

**The tests.** `an_incident_from_a_backup_is_not_sent_to_alertmanager_again_until_a_finding_is_across` and `an_alert_from_a_backup_is_kept_from_alertmanager_by_every_leader_until_its_rule_is_judged`.
`after_a_cold_start_an_alert_is_repeated_if_alertmanager_has_it_or_may_have_forgotten_it` guards against the opposite failure.
`an_open_alert_that_alertmanager_never_got_is_sent_after_a_cold_start_with_no_finding` shows the cost, and is expected to fail.
