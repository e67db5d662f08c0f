# A lost store forgot to name an accepted loss

**Fixed.**

**Found by** the outside review of ff81bee6, with `lost_store_forgets_to_name_an_accepted_loss`.

**How it showed.** After the runbook's steps a rule was SAFE on a cut that lacked acknowledged records, and named no gap.

**Cause.** The site remembered the acceptance and so reported no loss. Cuts name those of the stored fleet, and neither the saved list nor the edition had them.

**Fix.** Both have them now, so the store is behind until `sites restore` brings them back. That command is now one edit, worked out by the leader: it used to make two if a site had been retired.

**Test.** `a_store_that_has_lost_an_accepted_loss_is_behind_until_its_cuts_name_that_again` and `a_restore_is_one_edit_although_a_site_left_with_other_labels`.

**Cost.** A list that an earlier release saved lacks them, and needs `store confirm`. After a confirmation, cuts do not name an acceptance that the store has lost.
