# One bad record opens a ticket

**Fixed.** Each site reports what it accepted in the last five minutes, so the leader estimates nothing. The test is `the_share_of_rejected_records_that_opens_a_ticket_depends_neither_on_the_rules_nor_on_how_often_a_site_reports`. See [delivery](../delivery.md).

The rest of this page describes the bug as it stood at `1a9b12ab`.

Found by a tester who tried [variants of the fixed bugs](../variants-of-the-fixed-bugs.md) on real processes.

**How it showed.** One late record among thousands opened `SafezoneRecordsRejected`, which is meant for over 0.1%, and made `status --check` fail. The file had a rule over 30 days beside a short one.

**The cause.** A site reports how many records it has turned away, but not how many it has taken. The leader estimated that from the largest count of any rule, and divided it by the longest window of any rule.

**What is fixed.** Each rule's count is now divided by its own window, and the highest rate is taken. The ticket also allows for a lease of over 10 s between reports.
`a_stray_bad_record_is_no_alert_although_some_rule_has_a_long_window` and the story `a_sites_rate_of_records_is_not_diluted_by_another_rules_long_window` show that.

**What is left.** The estimate is still too low if every rule has a narrow `where`, or if the site is younger than every window. No status is wrong.
The expected failure is `a_stray_late_record_is_no_trouble_although_every_rule_counts_only_errors`.

**What failed.** The leader was made to overlook a single record between two reports. A quiet site that turned away every record, one at a time, then never got its ticket,
as `a_quiet_site_that_turns_away_each_record_as_it_comes_is_an_alert` showed, and the change was undone. The two sites report the same counts, so no rule at the leader can tell them apart.
A site's position in its log does not help, since it counts batches of any size.

**What is left to try.** A site could report the count that it has accepted, as of the last record that it turned away. That changes the bytes of every report, and was not tried for lack of time.

## A steady few open it too

Found by a tester who tried to break the fix for [a site that reports often](rejected-ticket-needs-more.md), on real processes.

A site turned away 0.05% of its records and got the ticket, because its rules counted only a quarter of its traffic. The cause is the same low estimate. For a site that reports often, the error which that fix removed used to offset it.
The sum of the rejected records is now right, so the fix was kept. A window that is not yet full opened the same ticket before it.

`a_few_rejected_records_open_no_ticket_although_the_rules_count_only_a_quarter_of_the_rest` is expected to fail.
