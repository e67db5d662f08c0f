# A coordinator that has just started gives a chart without its past

**Fixed.** Found by a review of the tests, while tracing why `charts_and_edits_survive_the_loss_of_every_coordinator` fails under load. ff81bee6 has the same code.

**How it shows.** With three coordinators 40 ms apart, a standby that has just restarted answers `/series` with 200, and without an incident that the store has.
The dashboard then asks only for newer points, so by reading it keeps that hole for ten minutes. Statuses and pages are not affected.

**Cause.** A start reads the 85 notes of a day one after another, and each read takes a round trip among the members of etcd. After 2 s a call is answered with what there is.

**Fix.** That call gets 503, and four notes are read at a time.

**Test.** `there_is_no_chart_until_the_saved_one_has_been_read`. On real processes, a standby's first chart had the incident with the 503, and never without it.

**Cost.** A replica that cannot read the store after a start, or after 10 s with no view, gives no chart.
