# `store restore` silently retired a site that had joined by itself

**Fixed.** Found by a tester of the operator's tools, with the scene `admitted`. It was never released.

**How it showed.** Under `--admit-sites`, a site joined after the last `store save`, failed, and paged. After a restore, the command retired it without a word. Its rules were SAFE without it, and it was never admitted again.

**Cause.** Every member that the folder lacked was retired. But the runbook saves after each of an operator's edits, and this edit had no operator.

**Fix.** A member that is running stays if the folder has it neither as a member nor as retired. The command names each such site, and each that it retires because it is not running.

**Test.** `a_restore_keeps_a_running_site_that_has_joined_since_the_save_and_retires_one_that_had_left`.

**Cost.** To go back to a folder's fleet on purpose, retire the newcomers by hand, or use `sites restore`.
