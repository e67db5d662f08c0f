# A restore stopped half way if a saved rule had moved to another namespace

**Fixed.**

**Found by** a tester.

**How it showed.** It failed with "two rules are called r", each time.

**Cause.** Saved rules with no heading replace only the default namespace, and the others were removed afterward.

**Fix.** If that is refused, the others are emptied in the same edit.

**Test.** `a_restore_brings_back_a_rule_that_has_moved_to_another_namespace`.
