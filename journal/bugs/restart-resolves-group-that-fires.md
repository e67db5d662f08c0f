# A restart of Alertmanager resolved a group whose incident went on

**Fixed.** It came with the fix for [a swallowed resolution](alertmanager-restart-swallows-next-page.md), and no release has it.

Found by a tester who tried to break the fix for that bug, with a real Alertmanager.

**How it showed.** One of Alertmanager's groups had an alert that fired and one that had lately resolved, of two fleets or of two rules in a storm. After 2 of 8 restarts, on-call was told "resolved" and then paged again.

**The cause.** The leader sent its resolutions again as soon as it noticed the restart. What fires went first only within one rule of one fleet, so a group could be notified while it had only the resolution.

**The fix.** On a restart the leader sends only what fires. The resolutions follow 3 s after Alertmanager has taken all of that, which gives other fleets time. A request that fails starts the wait again.

**What failed.** With the wait alone, a second restart just as it ended did the same harm, since the resolutions were retried until Alertmanager was back. If Alertmanager is unavailable just then, they now wait for its next restart to be noticed.
If it was only unreachable for a moment, they are not sent again. `a_resolution_that_is_repeated_for_one_restart_waits_again_if_another_begins` covers that step.

**What it cost.** A lost resolution comes 3 to 4 s later, and a storm is sent twice. An incident that begins during the wait replaces its resolution, so Alertmanager takes it for the last one going on, as it did before either fix.
On-call's last word is then "firing", which is true, but there is no new page.

**What is left.** Fleets do not know of each other. If another fleet with alerts in the same group needs over 3 s to repeat them, as in a storm of thousands, the group could still be notified as resolved. That is [an open bug](restart-resolves-slower-fleets-group.md).
A route whose `group_by` has a label that differs between the fleets prevents it.

**The test.** `recent_resolutions_are_sent_once_more_after_alertmanager_has_restarted_and_behind_what_fires` now refuses a resolution in the first 2 s, and reads ten requests after the restart where it read five.
