# A restore made a replaced version of a rule decide again

**Fixed.**

**Found by** a tester of the operator's tools, with `restore_brings_back_a_replaced_rule`.

**How it showed.** The backup was from between an edit and its switch. After the restore the old formula said SAFE over a failure, and paged a calm rule, for `for` and a lease.

**Cause.** A switch made no edition, so no site showed that it was lost.

**Fix.** A switch makes an edition with the same digest, as the end of a maintenance does. The store is then behind, so the old version finds nothing and the sites keep their rules. Its leader makes the switch again at once, and that mends it.

**Test.** `a_backup_from_before_a_switch_does_not_make_the_old_version_decide_again` and `a_switch_that_the_store_has_lost_is_not_put_off`.

**Cost.** Such a restore gives every alert an unknown past, as any lost edit does. A switch that came early, because the old version's field had gone, is not missed, but that version then sees nothing.
