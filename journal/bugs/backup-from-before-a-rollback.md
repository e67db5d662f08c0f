# A backup from before a rollback passed for intact, and resolved a later incident

**Fixed** for sites that stay on this release. Sites that are rolled back too are part of [the case that is left](long-stop-without-sites-looks-like-a-backup.md).

**How it showed.** A backup was made while a resolution waited for a webhook. The coordinators were rolled back, delivered it, and paged a later incident. They were then upgraded again and started on the backup.
The old resolution was sent once more, and closed the later incident.

Found by a tester who attacked [the bookmarks](long-stop-looks-like-a-backup.md) on real processes.

**The cause.** An earlier release leaves no bookmarks. The sites still had the one from before the rollback, which the backup also had, so they vouched for it.

**The fix.** When a leader of an earlier release gives an order, a site that has a bookmark moves it to the start of that leader's term. A store from before that term then counts as a backup.
A bookmark only ever moves forward, and a site that has none gets none, so this can never make a store pass for intact that did not before.

**What was not done.** The first idea was for the site to forget its bookmark. But a site that was away during the rollback may have an older one, which would then be the latest.
It would vouch for a backup that the forgotten bookmarks had shown for what it is.

**The test.** `a_backup_from_before_a_rollback_resolves_no_later_incident`, with real processes. A coordinator that is held to wire version 5 stands for the earlier release.

**What it cost.** No new message or format, and one write of `bookmark.json` in each term of an earlier release. An intact store can be taken for a backup if such a release has led since a webhook's progress was last recorded,
and every coordinator then restarts before a waiting resolution's failure is recorded. That resolution waits until its alert is SAFE, and is dropped if the alert fires first, which leaves the alert rightly open.
