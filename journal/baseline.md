# The baseline: the classic protocol

Later versions need something real to be measured against, so the first version ran the method of Sharfman,
Schuster and Keren end to end, with one coordinator. It is at the tag `baseline` (ee0a794).

## Its design

- **Reference.** A cut gives the fleet's sums. Each site gets them, and a share that follows its records, plus
  a tenth of the mean so that an empty site has room too. Shares are whole numbers that add up to 2³² exactly.
- **Check.** At every sealed tick a site checks `margin > 0` for each rule. It is silent while that holds, but for
  a heartbeat every lease − 1 s, which names its reference and the tick it has checked.
- **Rebalance.** The coordinator asks the sites whose check failed, and 8 helpers for each, for their sums at one
  tick. If their pooled margin is positive, it shares the pooled drift out again. That is one round trip.
- **Resync.** If the pool fails, or would be over a third of the fleet, it takes a cut and sends a new reference.
- **Sites missing, or no zone.** It polls a cut every second.

One rule is not in the paper. On an instant network a rebalance ends within its tick, and proves that tick. With
real delay the next failed check is already on its way, so rebalances could follow each other all through a
crossing, each one succeeding. A spell of them that lasts 1 s therefore ends in a resync.

## Its traffic

`safezone backtest --scenario NAME --compare` at the tag: 800 sites, 20 minutes, a 10 s lease, round trips of
20 to 200 ms, seed 1. Messages per site per second, mean / worst 10 s. No run broke a promise.

| Scenario | classic, entropy | classic, correlation | push |
|---|--:|--:|--:|
| calm | 0.115 / 0.50 | 0.121 / 0.50 | 0.667 / 0.70 |
| drain | 0.121 / 0.50 | 0.138 / 0.50 | 0.667 / 0.70 |
| slow | 0.165 / 2.26 | 0.149 / 1.80 | 0.667 / 0.70 |
| surge | 0.251 / 3.54 | 0.244 / 3.07 | 0.667 / 0.70 |
| hover | 7.35 / 8.82 | 6.24 / 8.59 | 0.667 / 0.70 |

Under hover it sends 1,593 and 1,028 wire bytes per site per second, where push sends 125 and 104. The median
alert takes 0.43 s and 0.40 s (56 crossings each), where push takes 0.92 s.

Far from the limit it costs little more than its heartbeats (0.111). Near the limit it resyncs back to back, and
only the round trip holds it to about ten times the cost of push. That is the problem that the next version had
to solve.

## Against floors

The tag and a9a6002 ran in turn, on seeds 1 to 3, on a 32-core machine with nothing else on it. No run broke a promise.
On real processes, `safezone bench kestrel --sites 800 --rate 200 --window 1m --fill 1m --seed N` plays one crossing and
its recovery in two minutes. Traffic is for each site and second.

| | baseline | a9a6002 |
|---|--:|--:|
| messages | 0.894, 0.795, 0.943 | 0.245, 0.289, 0.293 |
| in the worst 10 s | 4.43, 4.17, 4.90 | 0.83, 1.04, 1.04 |
| in the steady 28 s | 0.128, 0.180, 0.231 | 0.150, 0.142, 0.152 |
| the kernel's packets | 1.51, 1.35, 1.59 | 0.49, 0.58, 0.59 |
| the kernel's bytes | 142, 126, 149 | 47, 54, 57 |
| alert, ms | 29, 36, 29 | 14, 117, 22 |
| the leader's cores | 0.035, 0.033, 0.037 | 0.024, 0.024, 0.025 |
| the leader's MiB | 24 | 29 |

With the 10-minute window (`--fill 10m`, one run each), the tag sent 0.772 messages on an 8-core machine: 3.74 in the worst
10 s, and 1.37 packets and 130 bytes. Its alert took 73 ms. 504b3b2 sent 0.283, 1.05, 0.57 and 53, and took 119 ms.
The tag's first attempt failed at the start, on a port that clashed with the ephemeral range.

`safezone backtest --scenario NAME --sites 800 --seed N`, as ranges over the seeds:

| | Messages, baseline | a9a6002 | Worst 10 s, baseline | a9a6002 | Alert ms, baseline | a9a6002 |
|---|--:|--:|--:|--:|--:|--:|
| calm | 0.114–0.115 | 0.116 | 0.50 | 0.70 | | |
| slow | 0.163–0.165 | 0.130–0.133 | 2.26–2.30 | 0.71–1.00 | 325–455 | 210–215 |
| surge | 0.251–0.286 | 0.131–0.136 | 3.54–4.41 | 0.70–1.00 | 215–645 | 115–215 |
| hover | 7.35–7.46 | 0.683–0.694 | 8.78–9.21 | 1.50–1.70 | 425–455 | 715–815 |

Floors gain nothing in a calm. In a hover they send a tenth as much, and the median alert takes nearly twice as long.

## Three versions

    export TMPDIR=/dev/shm
    flags="--sites 800 --rate 200 --fill 30s --duration 85s --seed N"
    STORIES=kestrel scripts/bench-stories.sh CHECKOUT $flags --window 30s &
    STORIES="waves hover" scripts/bench-stories.sh CHECKOUT $flags

Three fleets of 800 real sites ran side by side on 32 cores, on seeds 11 to 13, with one coordinator each, no TLS, no delay on the
links, and data in memory. The tag and 1f00938 ran in turn. **25d0f9c ran afterwards**, on a fresh machine of the same kind, and not in turn with them.
No run broke a promise, and none was UNCERTAIN.

| For each site and second | baseline | 25d0f9c | 1f00938 |
|---|--:|--:|--:|
| `kestrel`: messages | 1.15, 0.99, 1.27 | 0.381, 0.322, 0.347 | 0.229, 0.266, 0.251 |
| wire bytes | 227, 195, 249 | 81, 67, 74 | 38, 45, 42 |
| the alert, ms | 49, 46, 47 | 120, 126, 130 | 55, 136, 251 |
| `waves`: messages | 13.5, 12.8, 13.2 | 0.777, 0.757, 0.797 | 0.573, 0.563, 0.622 |
| wire bytes | 2,529, 2,393, 2,476 | 157, 165, 161 | 93, 91, 101 |
| six alerts, ms | 45 to 58 | 32 to 1,430 | 124 to 1,229 |
| `hover`: messages | 33.8, 35.1, 33.6 | 0.667, 0.669, 0.667 | 0.667, 0.667, 0.669 |
| wire bytes | 6,321, 6,572, 6,299 | 123, 123, 123 | 99, 99, 99 |
| median and worst of 17, 15 and 17 alerts, ms | 47, 428 | 525, 1,009 | **1,064, 1,427** |

The stories last 85 s, and the 10-minute window of `waves` and `hover` is never full. That makes them dear: with a full window of 4 minutes,
`waves` costs 0.273. Instant links make the baseline both quick and costly, as only the round trip holds it back, and its generator rounds counts differently.
In a hover the alerts were slower than at 25d0f9c. They are few, and the cause was not traced.

`STORIES=failover scripts/bench-stories.sh CHECKOUT --faults failovers --fill 15s --duration 100s --seed N` has 40 sites and ten crossings.
Both versions ran at the same time, beside the fleets of 25d0f9c. No promise was broken.

| | 25d0f9c | 76680c7 |
|---|--:|--:|
| messages | 1.91, 1.89, 1.90 | 1.59, 1.65, 1.64 |
| wire bytes | 377, 374, 373 | 264, 272, 271 |
| median alert, ms | 717, 798, 720 | 742, 786, 557 |
| worst alert, ms | 1,574, 987, 1,239 | **1,920**, 1,116, 1,137 |

## With the logs on disk

    cargo build --release --workspace      # in each checkout
    scripts/bench-stories.sh CHECKOUT --sites 800 --rate 200 --fill 30s --duration 85s --seed N

The tag and 60a7b07d ran in turn, with the script and scenarios of 60a7b07d, on 32 AMD EPYC cores with nothing else on them.
Each cell has seeds 7411, 7412 and 7413, in that order. These are all the runs. None failed, broke a promise or was UNCERTAIN.

| For each site and second | baseline | 60a7b07d |
|---|--:|--:|
| `kestrel`: messages | 0.974, 1.235, 1.221 | 0.223, 0.286, 0.280 |
| in the worst 10 s | 3.266, 3.663, 3.843 | 0.585, 0.960, 1.043 |
| wire bytes | 195, 248, 245 | 42, 51, 54 |
| the alert, ms | 869, 978, 591 | 887, 798, 799 |
| the leader's cores | 0.045, 0.051, 0.050 | 0.064, 0.062, 0.066 |
| `waves`: messages | 5.092, 5.922, 5.238 | 0.576, 0.616, 0.612 |
| in the worst 10 s | 6.685, 8.073, 7.048 | 0.848, 1.376, 1.370 |
| wire bytes | 954, 1,099, 969 | 95, 98, 101 |
| the quicker of two alerts, ms | 634, 792, 643 | 814, 762, 666 |
| the slower, ms | 1,004, 916, 919 | **1,875**, 897, **2,040** |
| the leader's cores | 0.146, 0.159, 0.146 | 0.068, 0.071, 0.067 |
| `hover`: messages | 6.748, 8.361, 8.515 | 0.667, 0.668, 0.664 |
| in the worst 10 s | 7.642, 10.441, 10.491 | 0.707, 0.705, 0.715 |
| wire bytes | 1,244, 1,533, 1,560 | 101, 101, 100 |
| alerts | 6, 13, 6 | 7, 6, 6 |
| the quickest, ms | 605, 620, 603 | 559, 606, 886 |
| the worst, ms | 1,118, 1,136, 946 | **2,074, 2,112, 1,871** |
| the leader's cores | 0.164, 0.195, 0.194 | 0.071, 0.071, 0.068 |

Seed for seed, the baseline sends over 4 times the messages in `kestrel`, about 9 times in `waves`, and 10 to 13 times in `hover`.
**The worst alert of 60a7b07d takes about twice as long** in `hover` and in two runs of `waves`, within the 3 s promised.

These runs do not compare with those of [three versions](#three-versions), which kept their data in memory and gave `kestrel` a window of 30 s.
Here 2,400 sites shared one disk and kept about 20 cores busy, and the 99th percentile of an acknowledgement was 322 to 407 ms over both versions.
The baseline's hover cost 7 to 9 messages where it had cost 34, and no alert of either version took under 0.55 s.
A guess, not tested: the load lengthens the round trip, which is all that holds the baseline back.

## Real processes against the backtest

The backtest played `kestrel` from a copy of its file with the same `rate` and `window`, and `--rtt 1ms..2ms`. It counts a cold
start of about 7 messages a site, which a real run leaves in its fill. The last column takes those out.

| Story, window | Real | Backtest | Difference | Without the cold start |
|---|--:|--:|--:|--:|
| 12 m, 1 m | 0.147 | 0.154 | −5% | +2% |
| 2 m, 10 m | 0.283 | 0.267 | +6% | +37% |
| 2 m, 1 m | 0.245, 0.289, 0.293 | 0.265, 0.269, 0.267 | −8%, +7%, +10% | +20%, +38%, +42% |

So the long story agrees, and **the short ones agree only because two errors cancel**. Real sites spend 5 to 10 more messages
each on a quick crossing. A guess, not tested: real batches land a tick early or late, which breaks tight floors.

The comparison was repeated at 1f00938, on 800 sites, with `--rate 200` and even counts. The long stories ran once each, by
`scripts/bench-stories.sh . --sites 800 --rate 200 --window 4m --fill 4m --duration 4m --seed 21`.

| Story, window | Real | Backtest | Difference | Without the cold start |
|---|--:|--:|--:|--:|
| `waves`, 4 m, 4 m | 0.273 | 0.295 | −7% | +3% |
| `hover --for 1m`, 4 m, 4 m | 0.112 | 0.138 | −19% | +3% |
| `kestrel`, 85 s, 30 s | 0.229, 0.266, 0.251 | 0.263, 0.265, 0.262 | −13%, 0%, −4% | +27%, +45%, +40% |

Like for like, the long stories agree. **The gap on the short one is neither closed nor explained.** It is 4 to 7 messages a site.
It does not come with every crossing, since the four of `waves` add fewer than 2 in all. It was [explained later](network-model.md#the-short-story).

## The backtest's speed

`cat slow.npy | safezone backtest --panes - --statistic entropy --below 3.94388`, with the array from
`safezone scenario slow --seed 1`: 800 sites × 30 sums for 30 minutes, 3.5 GB. The machine had 32 cores and a
load of about 35 from other work, so the wall times are on the slow side.

| Threads | Wall | Against real time | CPU | Peak memory |
|--:|--:|--:|--:|--:|
| 8 | 16 s | 110 × | 71 s | 412 MiB |
| 2 | 24 s | 76 × | 43 s | 514 MiB |
