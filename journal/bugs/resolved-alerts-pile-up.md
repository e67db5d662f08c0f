# Made-up keys filled the leader's memory with resolved alerts

**Fixed.**

Found by the outside review of `010f926`.

**How it showed.** Waves of 20,000 made-up hosts fired and resolved, and took the leader to 2 GiB in 100 s.

**The cause.** Every resolved alert was kept for 15 minutes, with no bound on their number.

**The fix.** Each rule keeps 10,000, or twice the most that it has lately had firing at once, so that a mass recovery still fits. An Alertmanager that holds one which was forgotten lists it, and is then told.

**The test.** `keys_that_come_and_go_do_not_pile_up`.

**What it cost.** An Alertmanager that was away for several waves learns of some recoveries only from that listing, or when they lapse.

**Review.** With only that fix the coordinator still grew by about 20 MiB a wave. The leader kept a chart for an hour of every key that had fired, with a bound on their points and none on their number. Each rule now keeps those of its open groups, and of the last 5,000 to 10,000 others (`the_charts_of_keys_that_come_and_go_do_not_pile_up`). So after a flood, a group that has recovered may have lost its chart.

A release build then ended the 45 waves at 1,244 MiB, under the 2 GiB allowed. It had 924 MiB after 12 waves, and grew by 2 MiB a wave over the last eight. That was [memory which the allocator kept](freed-memory-is-kept.md).
