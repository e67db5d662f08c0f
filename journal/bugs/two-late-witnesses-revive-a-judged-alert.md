# After a restore, two sites that came back late could page for an alert that was over

**Fixed.** It is what [the fix for one late site](late-witness-revives-a-judged-alert.md) left. It was found by reading that fix.

Found by reading. Who read it was not recorded.

**How it showed.** Two of the three sites that remember an alert are away on maintenance when the store is restored. The alert is judged without them, and is SAFE. The third site then goes missing, and 15 s later both return.
The alert paged as a partial finding for all of its `keep_firing_for`, although the value was calm at every site. That happened with or without a takeover. It did not when only one returned, or when the third had been missing for only 3 s.

**The cause.** A judgement struck an alert only from the reminders that the leader had at hand. Two that came later were enough witnesses, and `Leader::resume_recalled` asked only whether the rule's findings were whole then, and not whether they had been since the restore.

**The fix.** While there are skipped epochs, the leader notes each rule and region that it judges, with its term, and stores that beside them. A reminder from before that term does not count for them.
One from that term or later still does, so a second restore forgets no alert that fired after the judgement. The notes are dropped while the store lacks an edit, since the judgement may then have been under other rules.

**What it cost.** The store's lineage has a new field, which earlier releases ignore. After every coordinator has restarted, the lineage is written again whenever more regions have been judged, until all have.
It holds at most 2,048 of them. A leader that takes over knows of no others, and believes two late reminders of those as before.

**The tests.** `two_reminders_do_not_bring_back_an_alert_that_has_been_judged_since` fails without the fix. `a_stored_judgement_overrules_only_the_reminders_from_before_it` covers a later leader and a second restore.
