# A page that Alertmanager takes just before it stops reaches nobody

**Fixed.** Shown by `alertmanager_restart_loses_a_fresh_page`. Found by the outside review of ff81bee6.

**How it showed.** Alertmanager stopped within a second of taking a page, and the incident ended before it was back. On-call heard only "resolved".

**Cause.** An incident counted as shown 2 s after a request with it was answered, whatever became of that replica.

**Fix.** Only a replica that is answering and notifying lets a resolution go, and one that answers again must first have had time to show whether it has restarted. After a restart, the incidents that were being shown are unheard of again.
While no replica answers, the note for the next leader leaves them out too.

**Tests.** `a_page_that_alertmanager_took_just_before_it_stopped_is_shown_for_as_long_as_it_lasted` and `…_is_shown_by_the_next_leader_too`.

**Cost.** If Alertmanager had notified after all, that incident's resolution waits while it is shown again. Alertmanager's own log keeps it from paging twice.
