# `store save` saved a store that was behind

**Fixed.** A coordinator's own file shows that [an empty store is not the first](../generations.md), so `a_lost_store_is_not_saved_before_any_site_has_reached_it` passes.
With that file lost too and no site heard, the store is the same as a new fleet's, and is saved.

## Before that

It was never released.

**Found by** a tester of the fixes, by reading. A tester of the operator's tools showed it with `store_save_saves_a_store_that_is_behind`.

**How it showed.** A save that ran between a loss and its mending became the newest folder, which the runbook restores.

**Cause.** The command never asked whether the store was behind.

**Fix.** `GET /v1/config` says so, and the command then saves nothing and fails.

**Test.** `a_store_that_has_lost_an_accepted_loss_is_behind_until_its_cuts_name_that_again`.

**Cost.** None.

**What is left.** A store that no site has reached yet cannot know that it is behind, and is still saved. A later tester of the operator's tools saw the runbook restore that folder. The rules then stay UNCERTAIN with `store_behind` until the folder before it is restored.
Refusing to save while no site is present would mend that, but would also refuse a new fleet's first save, and any save during an outage of all sites. It was not built.
`a_lost_store_is_not_saved_before_any_site_has_reached_it` is expected to fail.
