# A renamed rule paged for a key that had long been silent

**Fixed for a new name. Open for a new rule that shares its table with one that stays.**

Found by a tester of the core, on real processes. `010f926` has it too.

**How it showed.** A rule with `count()` and `below` was renamed. Its page for a customer that had left was resolved, and the new name paged for it at once. The reference says that a new rule knows only the keys in its first window.

**Cause.** A rule with no predecessor took over any old table with the same sums, or converted a long one, silent keys included.

**Fix.** If no rule of a table has a predecessor, the table forgets each key that has no record in the window.

**Cost.** Renaming a rule now ends the page of every key that is silent, and not only of one that has left. That is what the reference has always said.

**What is still open.** Rules with the same sums, window, bounds and `forget_after` share one table. To forget there would lose the true pages of the rule that stays.
A table for each rule would change the checkpoint, which lists tables by their place, so that an earlier release could not read it. That was not built.

**Tests.** `a_renamed_rule_knows_only_the_keys_in_its_first_window` fails without the fix, and shows that a second silence is still seen.
`a_new_rule_beside_one_with_the_same_sums_knows_only_the_keys_in_its_first_window` is expected to fail.
