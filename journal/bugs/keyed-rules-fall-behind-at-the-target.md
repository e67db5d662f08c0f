# At 800 real sites under loss, some keyed rules have no status for minutes

**Open.** Found by [the run at the target](../run-at-the-target.md). Such a rule answers 503, so its alerts are late or never come. Other rules go on.

| Customers | Rules with next to no status | With one now and then |
|--:|---|---|
| 100,000 | `customer-outage`, which has no `for`, and the total `error-count` | the total `error-rate` |
| 1,000,000 | Those three, and `customer-errors` | `customer-degraded` and `slow-burn` |

**The cause is not traced.** Sites had time to spare, and the leader had idle cores. These are guesses.

- A round waits for the unluckiest of 800 sites at each of its steps. Under 1% loss, that can outlast a 3 s rule's status.
- A total's limit, shared among 800 sites, leaves each about one error. So most keys are debts, and very many are open.
- A rule's decoding and its book have one thread, and every step waits for the slowest rule.
- While a site is missing, floors prove no firing key, and the ends of waits take queries.

**The test** is `safezone-lab testbed` with the scenario `target`, which takes many machines. CI has none: a backtest of the same rules at 60 sites, where the leader's work is free, broke no promise.
The next step is a story that shows it, and a metric that says what a round is waiting for.
