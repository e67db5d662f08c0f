# A site's restart closes its ticket for rejected records

**Fixed.** Shown by `site_restart_closes_the_ticket_for_rejected_records`. Found by a tester of the connectors.

**How it showed.** The ticket closed 4 s after a restart, although most of the last five minutes' records had been turned away.

**Cause.** The site's counts begin again at a restart, and the leader took that for a recovery.

**Fix.** When the counts of a site with that ticket fall, the ticket stays open for the rest of the five minutes.

Only that leader remembered it, so a failover still closed the ticket. The site now also saves its recent counts, and reports them until five minutes after its last flawed record.

**Tests.** `a_restart_that_forgets_rejected_records_does_not_close_their_ticket` and `rejected_records_stay_recent_for_five_minutes_however_often_the_site_restarts`.

**Cost.** None. The counts are saved with the horizon, so a kill loses those of its last 5 s.
