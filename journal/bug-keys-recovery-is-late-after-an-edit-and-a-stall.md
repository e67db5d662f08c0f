# A key's recovery can be 0.4 s late after an edit of the fleet, a cut and a stalled store

**Open.** It is new since `928f132`.

**How it shows.** In the plan `5025246`, a site is added while the leader hears no site for a second, and the store then stalls for 0.3 s. One key of a rule with `for` and `keep_firing_for` recovers 40 to 380 ms late.

**What is known.** At `928f132` no timing that was tried fails. With the changes to [fetching large updates](bug-state-outgrows-the-line.md), 3 of the first 24 do, and with reminders as well, which shift every later delay, 10 of about 33.
With reminders and without those changes, none of 22 does. The cause is not traced further, and no fix has been tried.

**The test.** That plan is marked as a known failure.
