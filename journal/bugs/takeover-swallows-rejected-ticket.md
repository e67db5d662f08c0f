# Records that are turned away just before a takeover open no ticket

**Fixed.** Each site reports what it accepted and turned away in the last five minutes, and the ticket follows that level. The test is `records_that_are_turned_away_just_before_a_takeover_open_a_ticket`. See [delivery](../delivery.md).

The rest of this page describes the bug as it stood at `1a9b12ab`.

Found by a tester of the clients and connectors, on real processes. `010f926` has it too.

**How it shows.** A site turned away 2,000 late records, and the leader was restarted before the site's next report. `SafezoneRecordsRejected` never opened, and the site's input showed as `flowing`.
The same holds while no coordinator runs. The site's own counts are right, and a site that goes on turning records away gets its ticket at its next report.

**The cause.** A site reports its counts since it started. A new leader does not know how much of them the last one had seen, so it begins from the first that it gets.

**What was weighed.** Neither way was built.

- To begin from zero would open a ticket at every takeover for each site that has ever had a bad spell.
- To hand the counts on, the leader must store them for every site, with the time at which they held. Any large stream has stray bad records, so that is a new note and a steady stream of writes in a calm fleet.
  Counts from a backup, or from before a rollback, would also have to be told from current ones, or they would open false tickets.

It would be simpler for a site to report what it has turned away lately, which is a change of the protocol.

**The test.** `records_that_are_turned_away_just_before_a_takeover_open_a_ticket` is expected to fail.
