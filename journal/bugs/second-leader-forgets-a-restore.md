# After a restore, the second leader called a forgotten alert SAFE

**Fixed.** It was one of the cases of [the alert that no site remembers](forgotten-alert-that-no-site-remembers-is-safe.md).

Found by a person or a test that was not recorded.

**How it showed.** Every coordinator restarted on a backup from before an incident. The first leader was replaced, or restarted, before it had heard two of the sites that remembered the alert, before the failing site was back,
or before the alert's lost rule was applied again. Under the next leader the alert was SAFE.

**The cause.** Only a coordinator that has started on the old store can tell which time and which epochs that lacks. It kept that, and the reminders that it had taken from sites, in its memory alone.

**The fix.** Until every rule has been judged over all its sites, the store's lineage holds the rules whose past is in doubt, the epochs that were skipped at each such start, and up to 32 KB of the reminders that are still to be acted on.
Every leader goes on from those.

**The cost.** Three new fields in the store, which earlier releases ignore. They go with the term's first commit, and take one more write to clear. A start that has judged every rule by its first commit writes none.

**The tests.** `a_forgotten_alert_is_not_safe_under_the_second_leader_either`, `a_forgotten_alert_goes_on_firing_although_the_leader_restarts_before_its_rule_is_applied_again` and
`the_second_leader_doubts_the_past_that_the_first_had_yet_to_judge`.

**How it was attacked.** Sites were kept away across takeovers while the alert recovered. That found [one way to bring it back](late-witness-revives-a-judged-alert.md). The new fields are in the lineage, which `010f926` does not read or clear.
So after a rollback in which the lost rule was applied again, the next upgrade paged for an alert that was long over. Stored reminders now count only if no earlier release has made an edit since:
see `a_stored_reminder_pages_nobody_after_an_earlier_release_has_applied_its_rule_again`.
