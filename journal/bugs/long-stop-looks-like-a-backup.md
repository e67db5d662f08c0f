# To the pager, a long stop looked like a backup, and a backup of seconds ago like a restart

**Fixed.** It came with [the fix for a backup's resolution](backup-resolves-while-uncertain.md), and was never released. [One case is left](long-stop-without-sites-looks-like-a-backup.md).

Found by a person or a test that was not recorded.

**How it showed.** A resolution waited for a webhook, and every coordinator stopped.

- If they stopped for over 10 s, the resolution waited until its alert was SAFE. If the alert fired first, it was never sent, and the webhook heard two firings.
- If they started on a backup that was under 10 s old, the resolution was sent again, and closed any incident that had been paged within those seconds.

**The cause.** An intact store after a long stop and a restored one hold the same bytes. With the one the resolution must be sent, and with the other it must not.

**What was tried first.** [Doubting every cold start](restart-drops-a-waiting-resolution.md) lost resolutions at each restart. [Doubting none](backup-repeats-a-resolution.md) closed pages during their incidents.

**The fix.** No later page of an alert leaves until the delivery of its resolution is recorded. The leader now gives three sites a bookmark of that record, which they save.
After a cold start with a resolution waiting, it asks the sites for theirs. If two are later than the store's, the store is a backup, however young. If none is, and enough have answered, it is intact, however old.
One site alone, which may be lying, leaves it to the store's age as before (`one_site_that_makes_up_a_bookmark_costs_no_resolution_at_a_restart`).

**The test.** `a_long_stop_of_every_coordinator_loses_no_resolution_that_was_waiting`, `a_resolution_from_a_backup_of_seconds_ago_waits_while_its_rule_is_uncertain`, and with real processes
`a_resolution_outlasts_a_long_stop_although_its_alert_fires_again_meanwhile`.

**What it cost.** Wire version 6 has a new message each way, a site has a new file, and the note of a webhook's progress a new field. Three sites get one message after a term's first page and after resolutions, at most once a second, and do not answer it.
A fleet with no webhook sends none. After a cold start with a resolution waiting and sites away, pages wait until the process is 1.5 s old, or for 0.25 s.
A bookmark is not waited for. So a backup passes for intact if all that it lacks is the last second before the stop, or a time in which no site was linked to the leader.
So does one with which the sites' disks were put back too. Nothing can tell that from a long stop.

**Review.** Both cases were run with three coordinators, etcd and Alertmanager. A backup that was 4 s old resolved the later incident before the fix, and not after it.
After a stop of 12 s, with two of four sites restarted and a third away, the resolution was lost before the fix, and came first after it.

It was attacked again with real processes. Fleets of one, two and five sites told a long stop from a backup of seconds ago, and no bookmark was rewritten in 20 s of calm. Sites whose disks had no room for a bookmark dropped their old one,
and an old backup was still doubted. Sites of the last release kept their links, and count as away. They, one site that lies, and a backup from before a rollback all fall under [the case that is left](long-stop-without-sites-looks-like-a-backup.md).
The two unit tests above were given sites as they lost their marks. Their forms without sites are kept as expected failures.
