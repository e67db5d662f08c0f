# Under packet loss, a large fleet has more late changes than the 1% that may be

**Open.** It is traced, and there was no time to try a fix. Found by [the sweeps](../sweeps-of-every-kind.md), whose fleets of 800 sites had 7 late changes of 13.

| At f9bd6531, with `--large` | Runs with loss | Late changes |
|---|--:|--:|
| `--seeds 6301305000..6301305100` | 24 | 35 of 569 |
| `--without bounds --seeds 6301306000..6301306060` | 10 | 1 of 242 |

**Causes.** The seven come from two seeds, and the 35 from four.

| Seeds | What happens |
|---|---|
| 6301303001, 6301304001, 6301305048, 6301305069, 6301305078 | The leader or many sites have just been cut off or jammed. The 3 s run from the end of that, but the next whole cut waits for the unluckiest of 800 connections, which TCP has backed off. Such cuts took up to 1.5 s. A site that takes over 1.4 s is missing, and costs another cut |
| 6301305042 | The simulator drew 64 statements for a step, where the product has 50,000. At 800 sites that leader never keeps up. 6301305032 is late in that way with no loss |

Seed 7700010338 has no late change any more, under seven timings. Nothing is known to have mended it.

[The budget](../../docs/reference/edge-cases.md#the-worst-case) also leaves less than TCP's 200 ms for a lost packet in a failover, if the coordinators are 11 to 25 or 51 to 80 ms apart.

**What is left to try.** A site could dial afresh when its link has been stuck, in place of waiting for TCP. A shorter beat would make room in the budget, for half as much traffic again or twice as much.

**Tests.** `a_large_fleet_that_returns_under_loss_is_judged_in_time` and `the_worst_case_leaves_the_time_for_tcp_to_send_one_packet_again` are expected to fail.
