# Some bulk work was done outside the budget of the leader's step

**Partly fixed.** Found by the outside review of ff81bee6, by reading. It is the likely cause of the stalls of up to 4 s at a cold start with a million keys. In [two later runs](../where-the-time-goes.md) the longest step of that start took 0.3 s.

**Cause.** Leases, judging and publishing wait for the inputs that are queued, which is sound only while each input is cheap.

- The reports of a site on probation were decoded as they came, and overload itself puts sites on probation.
- An edit of the rules, the fleet or a table finished a storm's round at once.
- The driver emptied its queue up to three times before each step, however long that took. The store's replies waited in the same queue.

**Fix.** Every report that adds to a stream waits for a step, and a site's probation is looked at once it has been read. An edit of the rules or the fleet waits for the end of the rounds that are half judged,
and no other large round begins until it is stored. The driver takes inputs for 100 ms, or for as long as its last step took. The store's replies go with the election's messages.

**Tests.** Those in `stories/work.rs` count the statements, keys and rows of each report and each step. The driver's bound is one of time, and has no test.

**Cost.** A site on probation returns a step later. An edit in a storm is answered only once the round has ended, but other rules now go on meanwhile.

**What is left.** An edit still looks once at each stored alert, and one that redefines a rule hands all of that rule's alerts over in one step.
A site's last word of a rule is also taken down in one step, which takes over a second with a million alerts.

**A first frame was decoded whole**, and at a cold start it has all of a site's statements. In `a_cold_start_takes_no_more_in_one_step_for_ten_times_the_keys`, ten times the keys took 5,017 statements
in one step where they took 501. A site now sends a large update in parts, and that test passes.
