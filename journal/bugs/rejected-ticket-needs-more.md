# A site that reported often could reject 0.25% of its records with no ticket

**Fixed.**

Found by a tester of the clients and connectors, on real processes. `010f926` has it too.

**How it showed.** A site steadily turned away 0.25% of its records, and `SafezoneRecordsRejected`, which promises 0.1%, never opened. One of its rules had no safe zone, so it reported every 1.5 s.

**The cause.** The rise since the last report was compared with the records of the longest gap between reports, which is at least 10 s.

**The fix.** The rises within that gap are also added up, and compared with the records of all the time that they can cover. A single rise that opened the ticket before still does.

**The cost.** The leader keeps up to one entry a second for each site that turns records away. The dashboard's `late` for a site's input still goes by one report's rise, so it can take more than its 1%.
A site that reports often can now get the ticket for less than 0.1% if [its rules count only part of its records](stray-record-opens-a-ticket.md#a-steady-few-open-it-too).

**The test.** `the_share_of_rejected_records_that_opens_a_ticket_does_not_depend_on_how_often_a_site_reports` fails without the fix. It also shows that 0.09% opens none.
