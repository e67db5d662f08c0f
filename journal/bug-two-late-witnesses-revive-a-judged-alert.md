# After a restore, two sites that come back late can page for an alert that is over

**Open.** It is what [the fix for one late site](bug-late-witness-revives-a-judged-alert.md) leaves. It was found by reading that fix, and no fix has been built.

**How it shows.** Two of the three sites that remember an alert are away on maintenance when the store is restored. The alert is judged without them, and is SAFE. The third site then goes missing, and 15 s later both return.
The alert pages as a partial finding for all of its `keep_firing_for`, although the value is calm at every site. That happens with or without a takeover. It did not when only one returned, or when the third had been missing for only 3 s.

**The cause.** A judgement strikes an alert only from the reminders that the leader has at hand. Two that come later are enough witnesses, and `Leader::resume_recalled` asks only whether the rule's findings are whole now, and not whether they have been since the restore.

**What is left to try.** The leader could note which rules and regions have been judged since the restore, store that beside the skipped epochs, and pass over later reminders of those.

**The test.** `two_reminders_do_not_bring_back_an_alert_that_has_been_judged_since` is expected to fail.
