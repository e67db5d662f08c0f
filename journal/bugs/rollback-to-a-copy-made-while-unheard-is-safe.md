# A rollback to a copy that was made while the site was unheard went unnoticed

**Fixed.** Found by a tester of the operator's tools, with the script `rollback_to_a_copy_made_while_unheard_is_safe`.

**How it showed.** A site's directory was copied after a start that no leader had heard, as before `sites add`. Later a failure there fired, and the copy was put back. Before the site reached a coordinator, it took more batches than it had lost, and restarted. The rule was then SAFE and its page resolved, with no `lost_input`.

**Cause.** A rollback shows only in where the log stood at the start after it. The site kept just the first start that no leader had acknowledged, which was the copy's own.

**Fix.** The site saves and reports the later ones too, and the leader holds each against its mark. Beyond three, two are joined into one with the later tick and the earlier position, which hides no loss.

**Tests.** `a_rollback_to_a_copy_that_was_made_while_the_site_was_unheard_is_noticed`, `the_later_starts_that_no_leader_has_heard_of_are_kept_too` and `a_sites_later_starts_follow_the_released_bytes_and_pass_a_standby`.

**Cost.** About 12 bytes for each such start in a report, until one is acknowledged. They follow the message's end, so a standby of ff81bee6 relays the report without them.
After five starts in a row that each took batches and got no acknowledgement, a site that a leader did hear meanwhile can be doubted for a window without need.
