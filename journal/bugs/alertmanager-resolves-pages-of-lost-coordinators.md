# Alertmanager calls a live page resolved 15 minutes after the coordinators are lost

**Fixed.** Found by the outside review of ff81bee6, which saw it after 900 s.

**Cause.** Each firing alert was sent with an end 15 minutes ahead, and Alertmanager takes a lapse for a recovery.

**Fix.** The end is 30 days ahead. The watchdog still lapses after 30 s.
The lapse had also cleared away alerts that no leader knew any more. A leader now resolves those itself, once nobody has repeated them for 15 minutes, if their rule or site is gone or another page has taken their place.

**Tests.** `a_page_stays_open_for_weeks_after_the_coordinators_are_gone` and `an_alert_of_ours_whose_rule_is_gone_is_resolved_once_nobody_repeats_it`.

**Cost.** The open alerts of a fleet that is shut down for good must be silenced.

**What failed.** At first, replaced pages were not cleared away. Seeds 31 and 35 of the pager's random test with Alertmanager showed that they had relied on the lapse.
So had the pages of a fleet that lost its store and its name together, as a tester showed with `replaced_coordinator_leaves_a_page_open_for_30_days`. Those are now known by an epoch that the store lacks, and by their rule or site.
The test is `a_page_under_a_name_that_was_lost_with_the_store_is_resolved_and_a_dead_neighbours_is_not`.
