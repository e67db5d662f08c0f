# A group's value over some sites was given as whole

**Fixed.** No status rested on it.

Found by a tester of the core, on real processes.

**How it showed.** In about one outage of a site in 40, a firing group's value over the other sites had `partial: false`, and stayed on its chart among `series.exact`. The whole value was 50 throughout, and that point was 100.

**The cause.** The sampler copied the sums from the leader's memory, but asked the served status whether they were whole. That status lags by a commit and a heartbeat.

**The fix.** The leader gives, with the sums, whether their own cut is whole and which sites it lacks. A value is whole only if both that and the served status say so.

**What it cost.** Nothing in messages or formats. A whole value that is sampled just as a doubt begins is called partial a moment sooner than it was.

**The test.** The story `the_sums_that_the_leader_holds_say_themselves_which_sites_they_lack` looks every 10 ms while a site leaves and returns. It fails if the leader calls all its sums whole. The race in the sampler itself has no test.
