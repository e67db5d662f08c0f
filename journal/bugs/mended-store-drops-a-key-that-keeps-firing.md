# After a restore is mended, a key that `keep_firing_for` held is SAFE

**Fixed.** Found by a tester of the operator's tools, with the script `mended_store_drops_a_key_that_keeps_firing`.

**How it shows.** The backup lacks a keyed rule with `keep_firing_for = "5m"`. A customer has fired, and has been back for 20 s. After the restore and `rules apply` it is SAFE, four minutes early, although no site has restarted. With the rule in the backup it has `unknown_past`.

**Cause, by reading.** A site drops the rule's stream, with the keys that the leader had named, when it takes the plan of a store that lacks the rule (`install` in `crates/protocol/src/site/mod.rs`).

**Fix.** A site keeps that stream, paused, until a leader whose store lacks no edit leaves the rule out.

**Test.** `a_key_that_keeps_firing_is_not_safe_once_its_lost_rule_is_applied_again`. The script was not run again.

**Cost.** The stream's memory, while the store is behind.

**Tried first.** After a restore, a keyed rule's past stayed unknown for its `keep_firing_for`, as a plain rule's does. That is a dozen lines: `Past::settle` does not settle before then, and `may_hide_past_alerts` holds until then.
It mended this, and also the key that [no site remembers](forgotten-alert-that-no-site-remembers-is-safe.md): `no_key_is_safe_after_a_restore_until_keep_firing_for_has_passed_although_no_site_remembers_it`, which is expected to fail too.
But every calm key is then UNCERTAIN for that long, which the checker does not allow of a lookup. The plans `keep-firing-ends-early-after-a-rollback` and `only-peers-know-of-a-rollback` were late, so it was taken out.
