# After a takeover, a rule that lacked a field did not page for its next incident

**Fixed**, by undoing the change that caused it. No release has it.

Found by a tester who tried to break what was left of the fix for [an edit that resolves a page](edit-resolves-partial-page.md), on real processes.

**How it showed.** A new rule read a new field, and paged as a partial finding. The incident ended, and the leader restarted during `keep_firing_for`. The page stayed open, and a second incident notified nobody.
If a site went missing meanwhile, that outlasted the window.

**The cause.** That fix took no finding for a turn while part of the window was unknown, unless the alert had been across without that part. The leader knew that only in memory.

**The fix.** The rest of `9837c240` is undone. Letting a new leader adopt its first cut would have mended the takeover, but not the lost site.

**What it cost.** The older bug is open again.

**The test.** `an_incident_can_end_across_a_takeover_while_its_rule_lacks_a_field`.
