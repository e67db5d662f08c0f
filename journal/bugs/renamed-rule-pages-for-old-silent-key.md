# A renamed rule pages for a key that had long been silent

**Fixed.** The reference was wrong, and not the page: the key is silent. Silent keys belong to the sums, so a rule with the same sums has them under any name, and the reference now says so. No code changed.
The tests are `a_renamed_rule_keeps_the_silent_keys_of_its_sums` and `a_new_rule_knows_the_silent_keys_of_one_with_the_same_sums`.

What follows was written while it was open.

Found by a tester of the core, on real processes. `010f926` has it too.

**How it showed.** A rule with `count()` and `below` was renamed. Its page for a customer that had left was resolved, and the new name paged for it at once. The reference says that a new rule knows only the keys in its first window.

**Cause.** A rule with no predecessor takes over any old table with the same sums, or converts a long one, silent keys included.

**What was tried.** In `33b458b8`, a table that only new rules took over forgot each key with no record in the window.

**Why it was undone.** A site that is cut off learns of the edit late. A tester who tried to break the fix showed that a customer who died there after the rename was forgotten too, and stayed SAFE with no page.
A page for a key that really is silent is the smaller harm.

**What is left to try.** A site could forget only the keys that were silent when the leader took the edit. A new rule that shares its table with one that stays would still page: to forget there would lose that one's true pages,
and a table for each rule would change the checkpoint.

**Tests.** `a_renamed_rule_knows_only_the_keys_in_its_first_window` and `a_new_rule_beside_one_with_the_same_sums_knows_only_the_keys_in_its_first_window` are expected to fail.
