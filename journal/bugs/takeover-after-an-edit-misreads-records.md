# A takeover just after an edit read records by the old fields

Found by a tester, on real processes.

**How it showed.** A field's `path` was edited, and the active member died within 0.1 s of the answer. The standby acknowledged 500 failures in the new form, none of them counted, and the rule was SAFE.

**The cause.** An edit is answered once each site says that it runs the rules. The active member said so at once, and the rules reached the standby only with the files that are copied lazily.

**The fix.** New rules go with the next round, as the state does, and the active member's reports wait for its receipt. That delays them by one round, a few milliseconds, after each edit.

**The test.** `a_standby_has_new_rules_with_the_next_round_and_before_their_file`, and one in `pairs::front` on real processes.
