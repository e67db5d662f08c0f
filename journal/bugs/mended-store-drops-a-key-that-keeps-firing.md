# After a restore is mended, a key that `keep_firing_for` held is SAFE

**Fixed.** Found by a tester of the operator's tools, with the script `mended_store_drops_a_key_that_keeps_firing`.

**How it shows.** The backup lacks a keyed rule with `keep_firing_for = "5m"`. A customer has fired, and has been back for 20 s. After the restore and `rules apply` it is SAFE, four minutes early, although no site has restarted. With the rule in the backup it has `unknown_past`.

**Cause.** The leader doubted only the keys that sites still pushed. A site drops a rule's stream when it takes the plan of a store that lacks the rule. It also forgets those keys [when it restarts](forgotten-alert-that-no-site-remembers-is-safe.md), and has no name for one whose records have all left the window.

**Fix.** Nothing rests on the sites' memory. After a restore, a keyed rule's past stays unknown for its `keep_firing_for`, as a plain rule's always did. Keys that cross meanwhile fire as usual.

**Test.** `a_key_that_keeps_firing_is_not_safe_once_its_lost_rule_is_applied_again` and `no_key_is_safe_after_a_restore_until_keep_firing_for_has_passed_although_no_site_remembers_it`.

**Cost.** Every calm key of such a rule is UNCERTAIN with `unknown_past` for that long, and a takeover starts the time again. `store confirm` ends it.

**Considered.** Keeping the stream of a rule that the store lacks. That would have mended only this script.
