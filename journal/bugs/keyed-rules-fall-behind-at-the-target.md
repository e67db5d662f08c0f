# At 800 real sites under loss, some keyed rules have no status for minutes

**Open.** Found by [the run at the target](../run-at-the-target.md). Such a rule answers 503, so its alerts are late or never come. Other rules go on.

| Customers | Rules with next to no status | With one now and then |
|--:|---|---|
| 100,000 | `customer-outage`, which has no `for`, and the total `error-count` | the total `error-rate` |
| 1,000,000 | Those three, and `customer-errors` | `customer-degraded` and `slow-burn` |

**[The causes](../late-rounds.md#the-causes) were traced in simulated time, and mended there.** The chief one was that lost updates left no time to ask the largest sites first.

**The tests** are the stories in `late_rounds.rs`, and `under_loss_open_keys_are_still_put_to_the_largest_sites_first`. At full size it takes `safezone-lab testbed` with the scenario `target`, on many machines.
