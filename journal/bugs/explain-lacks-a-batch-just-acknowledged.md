# `explain` could lack a batch that had just been acknowledged

**Fixed.** Found by a tester of the core, in a recorded run of 24 minutes with clocks that drifted by 500 parts per million. It has no script of its own, and that run was not made again.

**How it showed.** In 22 of 192 calls, a site had acknowledged a batch up to 70 ms before the call, in the tick after the answer's.

**Cause.** The window ended with the tick under way by the leader's clock. A site's may be ahead of that.

**The first fix** allowed for the 100 ms that clocks should differ by at most. But a site that has drifted further still counts: a tester of the fixes saw a batch lacking in 25 of 60 calls with a clock 140 ms ahead.

**Fix.** A site whose clock is over 400 ms ahead is missing, since no report of it renews its lease. So a call waits that long, and the window then ends with the leader's tick.
A site that has only just gone beyond that can still answer until its lease ends.

**What was weighed.** Asking each site for its newest tick would take no wait, but another round, twice the answers, and a bound on what a broken site may say.

**Test.** `the_window_ends_no_sooner_than_the_tick_of_any_site_that_is_not_missing_for_its_clock` checks the answer's tick. It has no site with such a clock.

**Cost.** Each call takes 400 ms longer than at ff81bee6. The wait holds up no other call, and is not charged to the budget. The explanation on a page does not wait.
