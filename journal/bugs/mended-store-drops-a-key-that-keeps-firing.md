# After a restore is mended, a key that `keep_firing_for` held is SAFE

**Open.** Found by a tester of the operator's tools, with the script `mended_store_drops_a_key_that_keeps_firing`.

**How it shows.** The backup lacks a keyed rule with `keep_firing_for = "5m"`. A customer has fired, and has been back for 20 s. After the restore and `rules apply` it is SAFE, four minutes early, although no site has restarted. With the rule in the backup it has `unknown_past`.

**Cause, by reading.** A site drops the rule's stream, with the keys that the leader had named, when it takes the plan of a store that lacks the rule (`install` in `crates/protocol/src/site/mod.rs`).

No fix has been tried yet. `a_key_that_keeps_firing_is_not_safe_once_its_lost_rule_is_applied_again` shows it, and is expected to fail.
