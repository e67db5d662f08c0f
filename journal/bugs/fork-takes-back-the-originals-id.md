# A fork took back the original fleet's id, and resolved its page

**Fixed.**

**Found by** a tester.

**How it showed.** Staging's sites were copies of production's disks, from after the fork. Staging then had production's id, and resolved a page that was still firing there. Separately, a new pair in a fork waited for the original's disks.

**Cause.** Sites that remember more than the store prove a restore, and their id replaced the store's. That is right only for a store that began empty. A fork also kept the pairs' in-sync sets.

**Fix.** A fork keeps its id, and begins with no in-sync set.

**Test.** `a_fork_keeps_its_own_id_although_its_sites_remember_later_epochs_of_the_original`.
