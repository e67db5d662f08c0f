# Turning paging on again pages every incident from while it was off

**Fixed.** Shown by `receivers_off_then_on_replay_old_incidents`. Found by a tester of the connectors.

**How it showed.** Three incidents came and went while the coordinator had no receiver. With its webhook back, and an Alertmanager, both were paged for all three.

**Cause.** A leader with no receiver left the notes as they were, so the next took those incidents for undelivered.

**Fix.** Such a leader notes its term. A later one that finds that term after its checkpoint treats every receiver as one that [has come back](rolling-in-a-webhook-strands-its-page.md).

**Test.** `a_webhook_that_one_leader_lacked_gets_the_end_of_its_open_page_and_no_incident_from_meanwhile`.

**Cost.** If one coordinator lacks the flags by mistake, incidents that begin and end under it page nobody, where they used to page late.
