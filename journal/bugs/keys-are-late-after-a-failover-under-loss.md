# Single keys are late after a failover under packet loss

**Partly fixed**: it is mended in the simulator, by [the ledger](../ledger.md) and [the mirror](../mirror.md). At `4510a915`, `bench-failovers --seed 102 --runs 6 --sites 200 --missing 0 --keys 10000 --busy 1000 --crossing 10`
had no late change in 66, and the slowest took 2.7 s. The run on real processes needs a quiet machine, and has not been repeated.

Found by the outside review of `010f926`.

**How it shows.** `checks/fleet_failovers.py --loss 1 --apart 70 --customers 10000 --rate 1000` ran twice at `c361c6f1`, on an idle machine of 32 cores, with 20 failovers each time:

| | Cuts, all right | Failovers with something late | Slowest plain alert | Messages and bytes for each site and second |
|---|--:|--:|--:|--:|
| 800 sites, `for = "1m"` | 910 | 0 | 2.03 s | 3.9 and 4,591 |
| 200 sites, `for = "0s"` | 1,056 | 8 | 1.73 s | 6.6 and 6,033 |

In the second run, 12 changes of single keys were 34 to 1,122 ms late, with no core saturated. Nine were alerts, of 274. That is over the 1% that [the guarantees](../../docs/guarantees.md) allow under loss.
Eleven had crossed 0.3 to 2.3 s *before* the leader was lost, and came with the next leader's first round. The twelfth was 69 ms late with no failover near it.

**Cause.** Two waits add up. These times are from that run's logs, and from five more failovers, on busier cores, with every round, query and fetch traced:

| Step | Takes |
|---|--:|
| The old leader has yet to judge the crossing, because it is behind | 0.3 to 2.3 s |
| A standby claims the term, and asks the sites to restate their keys | 0.4 to 0.6 s |
| Nine sites in ten have done so, 2.5 MB in all | 1.1 to 1.6 s more |
| The last one has, whose pieces TCP had to send again | 0.3 to 0.5 s more |
| The first round is stored and served | 0.1 s |
| Only for a key that the sites did not push: a query, which also carries the names of over 1,000 keys that they do | 0.6 to 1.1 s |

1. With the coordinators 70 ms apart, the rule is judged every 0.5 s. Among 10,000 customers nearly every round has some key to ask for, and the next round waits for the answers. Among 200 sites nearly every query waits for
   a lost packet, and so takes about 0.6 s. The leader took every round in turn, so it fell further behind with each, and skipped only when it was 2 s behind.
2. A new leader judges nothing until every site has restated its keys. That ends 1.5 to 2.8 s after the fault, where the [budget](../../docs/guarantees.md#the-timing-model) allows for one round trip to the sites.

**What was done.** A leader that is behind now goes on from the latest round for which it has every site's update, at most 1.5 s after the last. So the ticks that it judges are never further apart than under the usual beat.
It does so only for a rule without `for`, `keep_firing_for` and `recover_at`, whose state cannot hang on the ticks between. Under the usual beat of 1.5 s nothing changes.

The simulator played the same fleet eight times with each version, with seven pauses of the leader in each run:

| | Before | After |
|---|--:|--:|
| Mean time from a cut's tick until its change is stored | 1.10 s | 0.79 s |
| Mean time from the old leader's last cut that changed a key until the new leader's first change | 3.19 s | 2.73 s |
| Late changes | 16 of 525, or 3.0% | 2 of 535, or 0.4% |

That is within the 1%, but the simulator has no busy cores, and its faults were only pauses. **The real run has not been repeated on an idle machine.** It was repeated twice on ten cores that other work shared, the second time with other cores for the coordinators.
Neither run had a wrong answer, in 1,058 and 994 cuts. Something was late at 16 and 19 of the 20 failovers, by up to 1.4 and 5.3 s, and so was the plain rule, which this change does not touch.
Cores were saturated at every one of those, so the check gave no verdict.

**What failed.** In the simulator the new leader's first round came 1.7 s after the fault, on average. Asking each site for three times as many bytes at first did not shorten that. Up to ten times as many, with a window four times as large,
gained under 0.1 s, and would fill a narrow line. The wait is for the unluckiest of 200 links, and not for the window. Putting at most 30 other names into a query gained nothing either.

**What is left to try.** Standbys could hold the sites' statements beforehand, as [a storm](storm-across-a-failover-is-late.md) would need too. And keys that all sites push could be judged while a query for others is under way.
Both are new mechanisms. Until then, coordinators that are close to each other, or a `for` of a lease or more, avoid the short beat.

**Cost.** While the leader is behind, a crossing that lasts under 1.5 s can go unseen, as it always could under the usual beat. No message is added.

**Tests.** `a_leader_that_is_behind_asks_once_for_the_rounds_that_it_has_missed` fails without the fix. `one_key_of_many_fires_in_time_across_a_takeover_under_loss` showed what was left, and now passes.

**Since then.** With the ledger, `safezone-lab bench-failovers --keys 100000 --crossing 100 --runs 12` is late in one run, seed 11, by 0.25 s. [Two routes](../two-routes.md) gained nothing.

[The mirror](../mirror.md) removes the second cause. With busy keys at 100 simulated sites, 20 of 66 changes were late without it and none with it.
The first cause stands: each step of a round waits for a lost packet. With it, one of six runs at 800 sites, seed 3, was still 0.07 s late. The run on real processes has not been repeated.

There has been no time for that run. [Lateness under loss](large-fleets-are-late-under-loss.md) has the tests of what is left.
