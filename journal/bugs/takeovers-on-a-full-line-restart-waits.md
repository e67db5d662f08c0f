# Leaders that replaced each other on a full line started every wait again

**Fixed.** Seed 951001404 found it, and fails at `c576ea75` too.

Found by a sweep of the simulator.

**How it showed.** The plan `takeovers-on-a-full-line-restart-waits`. The line into a coordinator carries 568 kbit/s, the lease is 3 s, and 150 keys have random names. Three rollbacks of the store and a cut link start a run of takeovers.
For 20 s after the last fault, leader after leader was replaced before it had judged the keyed rule, which has `for = "7s"`. Its keys were then SAFE and pending for 7 s, although they had been across for longer than that.

**The cause.** There were two. Each new leader's line filled with [the sites' reminders](reminders-fill-the-line.md), and the others stopped hearing it.
And a new leader doubted the time in which nobody had judged a rule only if its own process had just started. One that had kept running took it that the last leader had dealt with that time.

**The fix.** The second cause made the wrong answer. Each coordinator now notes, for each rule with a `for`, since when no read lease has covered it, and for how much of that time there was a leader. A heartbeat shows that there is one,
and a claim counts for 1.4 s. If that comes to over 3 s, and to more than the rule's `for` or a lease, then the coordinator doubts those ticks when it leads. Whatever it first finds across is UNCERTAIN (`unknown_past`) until it is back or fires.
Time with no leader does not count, since the guarantees let a wait start again after an outage of the store or of the majority.

**What it cost.** A key that crossed during such a run, too early for the sites' past ticks, is UNCERTAIN [where it could have been pending](long-outage-doubts-a-new-wait.md). The alerts are as late as they were.
A coordinator that starts during the run counts only from then.

**The tests.** `a_key_is_not_safe_after_a_run_of_leaders_that_judged_nothing` fails without the fix. `an_outage_with_a_takeover_at_each_end_is_no_run_of_leaders` and `a_key_that_crossed_at_the_end_of_a_run_of_leaders_is_pending` show where no doubt is cast.
The plan was run under eight timings before the first cause was mended. Under one of them 12 answers were wrongly SAFE without this fix, and none with it. A needless doubt that was left had [another cause](cold-start-in-a-flood-doubts-watched-keys.md), and it has since passed under 300.

Of 7,500 fresh seeds with this fix, none was wrong, and four were late for other reasons.
