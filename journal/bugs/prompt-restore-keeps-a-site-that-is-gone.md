# A restore just after a start kept a site that was gone

**Fixed.**

**Found by** the outside review of a8ed07c0.

**How it showed.** `store restore` said of an old name that it was running, and every rule stayed UNCERTAIN.

**Cause.** A new leader lists a site as present until that has had the time to answer.

**Fix.** The command waits until each site that the folder does not know has been heard or missed.

**Test.** `a_restore_at_the_start_of_a_new_store_retires_an_old_name_that_the_flags_still_have`.
