# After a restore, Alertmanager is told that a long-finished incident fires

**Fixed.** After a cold start, an open page that Alertmanager has had waits 5 s for a finding or for the sites to show a restore. An incident that is then unknown is repeated only if Alertmanager lists it. A page that Alertmanager never had does not wait, which the first attempt could not tell. The tests are `a_finished_incident_from_a_backup_is_not_sent_to_alertmanager_while_its_rule_is_uncertain` and `an_open_alert_that_alertmanager_never_got_is_sent_after_a_cold_start_with_no_finding`. A restore that no sites witness in time counts as a long stop. See [delivery](../delivery.md).

The rest of this page describes the bug as it stood at `1a9b12ab`.

Found by a tester of the operator's tools, on real processes.

**How it shows.** A backup was taken during an incident, and restored after its end. While the rules were UNCERTAIN, for a lost edit or a missing site, Alertmanager fired `mean(x) = 200` although every record was 0. That notified on-call.
The alert resolves once its rule is SAFE. A webhook is not affected.

**The cause.** An open alert stays open while its rule is UNCERTAIN, and the leader repeats all open alerts. The backup had these open.

**The first attempt, which was undone.** After every cold start, a page that was open in the store was kept from Alertmanager until a finding was across, or until Alertmanager listed it, had restarted since it began, or could not say.
That stopped the false page. But an intact store looks the same if Alertmanager could not be reached when the alert fired, or if the alert lapsed there in a stop of over 15 minutes.
Such a true page was then not sent for as long as its rule was UNCERTAIN. A tester who tried to break the fix needed only a restart of a lone coordinator during a storm, with `updates = "every-minute"` and the failing site down: Alertmanager got 32 of 55 pages.
A lost page is worse than a false one.

**The second attempt, which was worked out but not built.** The page would be held back only on evidence that the store has gone backward. That is neither enough nor safe:

- `store_behind` needs a lost edit, so it says nothing when the rules are UNCERTAIN for a missing site. The sites' bookmarks would, but there are none without a webhook. Other evidence needs a change to the protocol.
- The evidence comes only once sites have reported, and one request to Alertmanager is enough to page. So after every cold start the open pages would have to wait for it, and slow sites would still come too late.
- It shows that the store is old, and not that the incident has ended. An incident can outlast both the backup and a restore of over 15 minutes. Its page would be held back for as long as its rule is UNCERTAIN with no finding across.

Another idea is to hold back only the pages that some Alertmanager has taken. The store does not record that, and a page that has lapsed would still be lost.

**What was kept.** An edit of a rule's annotations no longer sends Alertmanager an incident that [ended in a gap of the history](gap-pages-a-finished-incident.md).
`an_edit_of_annotations_does_not_send_an_incident_that_ended_in_a_gap_again` fails without that.

**The tests.** `a_finished_incident_from_a_backup_is_not_sent_to_alertmanager_while_its_rule_is_uncertain` shows the bug, and is expected to fail.
`an_open_alert_that_alertmanager_never_got_is_sent_after_a_cold_start_with_no_finding` failed under the first attempt, and any fix must keep it passing.
