# One fast coordinator set a rebooted fleet's time

**Fixed.** Found by the simulator, once it drew wrong clocks at restarts.

**How it showed.** After a power cut, a coordinator that was 40 s ahead set five right clocks ahead for good. Windows emptied, and a rule paged falsely. Likewise a site that was 20 s ahead was told that it was right, and was then missing for 20 s.

**Cause.** A coordinator that hears only one node borrows its time if that is up to a minute ahead. It then gave that time in its readings, so the lender saw two clocks agree.

**Fix.** Until its time is set, such a coordinator's readings give its own wall clock.

**Tests.** `a_fast_coordinator_gets_no_second_vote_from_one_that_has_borrowed_its_time` and `a_site_is_not_confirmed_by_a_coordinator_that_has_only_borrowed_its_time`.

**Cost.** The lending site waits its full 2 s for the time as it starts.
