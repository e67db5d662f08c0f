# Leaders that replace each other on a full line start every wait again

**Open.** It is traced, and no fix has been built. Seed 951001404 found it, and fails at `c576ea75` too.

**How it shows.** The plan `takeovers-on-a-full-line-restart-waits`. The line into a coordinator carries 568 kbit/s, the lease is 3 s, and 150 keys have random names. Three rollbacks of the store and a cut link start a run of takeovers.
For 20 s after the last fault, leader after leader is replaced before it has judged the keyed rule, which has `for = "7s"`. Its keys are then SAFE and pending for 7 s, although they have been across for longer than that.

**The cause.** There are two. Each new leader's line fills with the sites' new streams, and the others stop hearing it: see [the state that outgrows the line](bug-state-outgrows-the-line.md).
And a new leader doubts the time in which nobody judged a rule only if its own process has just started. One that has kept running takes it that the last leader has dealt with that time.

**What is left to try.** The second cause makes the wrong answer. Each coordinator could note, rule by rule, how many terms have been claimed since it last saw a status, and when the first of them was. If there were several, over more than a lease,
it would pass those ticks to `Monitor::doubt_past` when it leads. The keys would then be UNCERTAIN until they fire. Doing so after every long time with no status would be simpler, but would doubt each new wait after an outage of the store.
