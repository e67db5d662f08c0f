# A rollback to a copy that was made while the site was unheard goes unnoticed

**Open.** Found by a tester of the operator's tools, with the script `rollback_to_a_copy_made_while_unheard_is_safe`.

**How it shows.** A site's directory is copied after a start that no leader has heard, as before `sites add`. Later a failure there fires, and the copy is put back. Before the site reaches a coordinator, it takes more batches than it lost, and restarts. The rule is then SAFE and its page resolves, with no `lost_input`.

**Cause, by reading.** The site's `recovery.rs` keeps the copy's old `unheard_start`. In the leader's `sites/integrity.rs`, `check` leaves that start out as too old, and `has_forked` takes it as an excuse.

No fix has been tried yet. `a_rollback_to_a_copy_that_was_made_while_the_site_was_unheard_is_noticed` shows it, and is expected to fail. A fix needs the later unheard starts on the wire.
