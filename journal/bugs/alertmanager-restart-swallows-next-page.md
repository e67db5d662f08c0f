# A restart of Alertmanager just after a resolution swallowed it, and the next page too

**Fixed.** Every page has its incident's id as a label, so Alertmanager takes no incident for a repeat of the last. `the_next_incident_pages_although_alertmanager_missed_the_end_of_the_last` shows that with a real one. A resolution is sent again after a restart for 15 minutes, also by a new or restarted leader, which keeps each rule's last 100. A longer outage of Alertmanager can still lose the resolution, but no page. See [delivery](../delivery.md).

The rest of this page describes the bug as it stood at `1a9b12ab`.

Found by a tester of the clients and connectors, with a real Alertmanager.

**How it showed.** Alertmanager took a resolution, and was restarted before its next notification, which may be a `group_interval` later. On-call never heard "resolved", and the rule's next incident notified nobody.

**The cause.** Alertmanager keeps alerts in memory, and its log of notifications on disk. That log still said that on-call knew of the alert as firing, so the next incident was a repeat to it.
The leader sent a resolution again only if the alert was listed as firing, and a restarted Alertmanager lists nothing.

**The fix.** When the watchdog has a new start in a listing, the leader reads `uptime` from `/api/v2/status`. If that has changed, it sends the resolutions that it remembers once more.
A new leader does that for those from before Alertmanager's start. The alerts that fire go first, so that a storm which goes on is not notified as resolved.

**What it cost.** After a restart of Alertmanager, a notification whose group still has alerts that fire can come once more, with recoveries that on-call has had already.

**A bug of the fix.** A tester who tried to break it restored a backup and restarted Alertmanager, with the failing site away. The backup's resolution was sent again, and on-call was told that a later incident was over.
A leader now sends again only what has resolved since its own process joined, and since the store last went backward. `a_resolution_from_before_a_cold_start_is_not_sent_again_after_alertmanager_has_restarted` fails without that.

Another bug of the fix has [its own file](restart-resolves-group-that-fires.md). For that, the resolutions now wait some seconds.

**What is left.** The leader remembers a resolution for 15 minutes, and a new leader for one. So a longer outage of Alertmanager still loses it, as does an incident that begins again before Alertmanager has been back for about 5 s,
or a restart of the coordinator that then leads, since it cannot tell its store from a backup.

**The test.** `recent_resolutions_are_sent_once_more_after_alertmanager_has_restarted_and_behind_what_fires`.
`a_new_leader_has_the_resolutions_that_alertmanager_may_not_have_notified` shows what is left, and is expected to fail.

**An outage of over 15 minutes** still lost resolutions, as the outside review of ff81bee6 pointed out: they were kept for 15 minutes from the incident's end, and a new leader kept 100 for each rule.
Now those times run only while Alertmanager answers and has every resolution. The test is `resolutions_wait_through_takeovers_for_an_alertmanager_that_is_away_for_hours`. Checkpoints are larger during such an outage, within each rule's room for resolved alerts.
That also mends `alertmanager_keeps_pages_whose_labels_were_edited`, which a tester of the connectors found: resolutions beyond those 100 were left to the listing, which does not know a page whose rule has other labels by now.
