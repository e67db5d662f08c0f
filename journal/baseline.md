# The baseline: the classic protocol

Later versions need something real to be measured against, so the first version ran the method of Sharfman,
Schuster and Keren end to end, with one coordinator. It is at the tag `baseline`.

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

## The backtest's speed

`cat slow.npy | safezone backtest --panes - --statistic entropy --below 3.94388`, with the array from
`safezone scenario slow --seed 1`: 800 sites × 30 sums for 30 minutes, 3.5 GB. The machine had 32 cores and a
load of about 35 from other work, so the wall times are on the slow side.

| Threads | Wall | Against real time | CPU | Peak memory |
|--:|--:|--:|--:|--:|
| 8 | 16 s | 110 × | 71 s | 412 MiB |
| 2 | 24 s | 76 × | 43 s | 514 MiB |
