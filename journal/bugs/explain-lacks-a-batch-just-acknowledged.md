# `explain` could lack a batch that had just been acknowledged

**Partly fixed.** Found by a tester of the core, in a recorded run of 24 minutes with clocks that drifted by 500 parts per million. It has no script of its own, and that run was not made again.

**How it showed.** In 22 of 192 calls, a site had acknowledged a batch up to 70 ms before the call, in the tick after the answer's.

**Cause.** The window ended with the tick under way by the leader's clock. A site's may be 100 ms ahead of that.

**Fix.** It ends with the tick that such a site is in.

**Test.** `the_window_ends_no_sooner_than_the_tick_of_a_site_whose_clock_is_slightly_ahead` checks the answer's tick. It has no site with such a clock.

**Cost.** Each call takes 100 ms longer.

**What is left.** A site that has drifted further, and has yet to be corrected, can still have a batch beyond the window. A tester of the fixes saw that in 25 of 60 calls with a clock 140 ms ahead, and in none at 90 ms. There was no time to try a fix.
`the_window_ends_no_sooner_than_the_tick_of_a_site_whose_clock_is_140_ms_ahead` is expected to fail. It too checks only the answer's tick.
