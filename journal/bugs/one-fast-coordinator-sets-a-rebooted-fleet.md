# One fast coordinator set a rebooted fleet's time

**Fixed.** Found by the simulator, once it drew wrong clocks at restarts.

**How it showed.** After a power cut, a coordinator that was 40 s ahead set five right clocks ahead for good. Windows emptied, and a rule paged falsely. Likewise a site that was 20 s ahead was told that it was right, and was then missing for 20 s.

**Cause.** A coordinator that heard only one node borrowed its time if that was up to a minute ahead. It then gave that time in its readings, so the lender saw two clocks agree.

**Fix.** Only a site's time is borrowed for being ahead, since only a site can have sealed those ticks. Among its peers, the borrower votes by its own wall clock. And the site treats its time as [a guess that can be undone](start-on-a-fast-clock-piles-records-into-one-tick.md) until it is set.

**What failed.** With the vote alone, the borrower still led 40 s ahead for two seconds, and stored findings at future ticks. Telling the site the borrower's own clock too made it go on asking for the time, which the plan `90121298` caught.

**Tests.** `a_fast_coordinator_moves_no_other_that_hears_only_it` and `a_guess_that_a_coordinator_has_only_borrowed_can_still_be_undone`. The simulator's sites cannot undo a guess, so the second case still shows there, as `one-fast-site-sets-a-restarted-coordinator`, from seed 18 of `--clocks`. That plan is not in this repository.

**Cost.** None.
