# A fork took back the original fleet's id, and resolved its page

**Fixed.**

**Found by** a tester.

**How it showed.** Staging's sites were copies of production's disks, from after the fork. Staging then had production's id, and resolved a page that was still firing there. Separately, a new pair in a fork waited for the original's disks.

**Cause.** Sites that remember more than the store prove a restore, and their id replaced the store's. That is right only for a store that began empty. A fork also kept the pairs' in-sync sets.

**Fix.** A fork keeps its id, and begins with no in-sync set.

**Test.** `a_fork_keeps_its_own_id_although_its_sites_remember_later_epochs_of_the_original`.

**The second time.** That restore left the store no longer marked as a fork, so the next copies of the sites gave it the original's id after all. It now keeps the mark through every restore, in the two flags that a generation already had.
The pager of such a store takes any notes with another id for the original's. The test is `sites_that_are_copies_of_the_originals_never_give_a_fork_its_id_and_do_give_it_to_a_lost_store`.
