# Made-up keys filled the leader's memory with resolved alerts

**Fixed.**

**How it showed.** Waves of 20,000 made-up hosts fired and resolved, and took the leader to 2 GiB in 100 s.

**The cause.** Every resolved alert was kept for 15 minutes, with no bound on their number.

**The fix.** Each rule keeps 10,000, or twice the most that it has lately had firing at once, so that a mass recovery still fits. An Alertmanager that holds one which was forgotten lists it, and is then told.

**The test.** `keys_that_come_and_go_do_not_pile_up`.

**What it cost.** An Alertmanager that was away for several waves learns of some recoveries only from that listing, or when they lapse.

**What is left.** The pager's share is bounded, but the whole coordinator still grew by about 20 MiB a wave, to 1.5 GiB after 38 waves in a debug build. That has not been traced.
