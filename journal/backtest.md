# A backtest that is fast, and fair to the rivals

The protocol can only be tuned as fast as it can be measured: one run is 800 sites × 18,000 ticks, and the targets
need hundreds of runs. And a win means nothing if the rivals are weak.

## Apart from the fault simulator

The backtest has its own small network, with delays and dropped-out sites only. Its checker does not keep
acknowledged batches, of which a run would have 14 million. It keeps running totals, and asks the oracle for the
value at each tick. Only bytes cross the network, through the real codecs, so sizes are measured, not estimated.

## Threads

`backtest --scenario slow` with the classic protocol, on 32 cores under a load of 25 to 45 from other work.

| How | Threads | Wall | CPU, user + system |
|---|--:|--:|--:|
| Every stage forks and joins at every tick (`57715fd`) | 32 | 40 s | 186 + 108 s |
| Blocks of 20 ticks, made while the block before is played | 8 | 37 s | 61 + 8 s |
| The same | 1 | 57 s | 48 + 1 s |

The first guess was that sites are independent, so more threads would be faster. But a tick is only about a
millisecond of work, and every site must then wait for the coordinator. Even with one thread, a quarter of the
profile was the kernel handing each stage to the pool and back. So the replay now runs inside its pool, makes
ticks in blocks, and stops at 8 threads. The suite gives most runs one thread, and runs many at once.

## The rivals

The product's first protocol was the classic one ([baseline](baseline.md)). When it left the product, it was
written again as a rival, with what we had learned in its favour:

- A failed check carries the site's sums, which saves a round trip and two messages.
- Pooled sums need not be of one tick, since only the total of the bases must be kept.
- The pool grows fourfold with each round trip, where the baseline tried once.
- A spell of rebalances may last 2 s, not 1 s, as a rival needs no time for a failover.

On `surge` (800 sites, seed 1, entropy) that took it from 0.251 messages per site per second to 0.202, and its
worst 10 s from 3.54 to 2.00. The target "below classic" is measured against this stronger one.

The rivals use the product's zones, so they gain when those improve. Classic on `hover-correlation` cost 6.24 at the
baseline, and costs 4.78 with both changes.

FGM runs without the paper's optional rebalancing, which would put off some of its resyncs. That flatters us by an
amount that we have not measured.

## What is counted

Counting starts before the first cut, with cold coordinators. That costs every protocol a few messages a site, and
it lands in the worst 10 s of a scenario that hovers from its first tick. Starting earlier would have hidden a cost
that a real failover pays.

It did show a waste. With three coordinators and an empty store, the first waited a second for a leader that could
not exist, while every site repeated itself on every link. That put the worst 10 s of `hover` at 2.40, over the
target of 2.0. Leading at once brought it to 1.90 (`--suite any-trace --sites 100 --seeds 1`).

A crossing that finds the rule still firing has a delay of zero. Those are left out of the median, which they
would flatter.
