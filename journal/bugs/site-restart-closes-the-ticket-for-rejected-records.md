# A site's restart closes its ticket for rejected records

**Fixed.** Shown by `site_restart_closes_the_ticket_for_rejected_records`. Found by a tester of the connectors.

**How it showed.** The ticket closed 4 s after a restart, although most of the last five minutes' records had been turned away.

**Cause.** The site's counts begin again at a restart, and the leader took that for a recovery.

**Fix.** When the counts of a site with that ticket fall, the ticket stays open for the rest of the five minutes.

**Test.** `a_restart_that_forgets_rejected_records_does_not_close_their_ticket`.

**Cost.** Only that leader remembers it, so a failover in those minutes still closes the ticket.
