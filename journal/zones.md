# Zones: convex by construction, and short-sighted on purpose

The proofs are in [docs/internals/convexity.md](../docs/internals/convexity.md). Traffic below is in messages per site per second,
from `safezone backtest`. Heartbeats alone cost 0.116.

## One small program instead of 24 formulas

Twelve statistics on two sides are 24 safe functions. Written directly, each needs its own proof of concavity, its
own extension to points that no records could give, and its own rounding analysis.

So a zone is a program of four convex steps, built through types that allow nothing else. Those three things are
proved once, and a statistic is left with one inequality. Hand-written formulas were not built, so the price of
interpreting is not known; the total is small enough. Medians from `cargo bench -p safezone-zones`, on a machine that
other work was sharing (at its busiest, all took about twice as long):

| | judge | derive | margin |
|---|---|---|---|
| entropy of 30, kept above | 2.1 µs | 17 µs | 0.49 µs |
| entropy of 30, kept below | 2.1 µs | 12 µs | 0.06 µs |
| correlation | 2.1 µs | 6 µs | 0.09 µs |

## Wrong guess: a larger zone is a better one

A square is exact up to its cap and linear beyond, and a guard keeps the fleet under the cap. The first version
(the tag `baseline`) took a reach of 4 standard deviations and guards worth twice the value's scale, so that neither
would ever bind. That was fine when calm, and stormed when a few sites surged.

What counts is not the fleet's point but one site's. A surging site's drift is many times its share, and when the
surge leaves the window its count goes negative. There a square costs `2·cap·a + cap²·|n|`, and a guard its weight
times `|n|`. Both should be small. The fleet's own drift never needed the room.

`--scenario surge-correlation --sites 200`, on the first version of floors:

| Reach | Guard weight | Seed 1 | Seed 2 | Seed 3 | Seed 4 |
|---|---|---|---|---|---|
| 4 | 2 × scale | 0.527 | 0.430 | | |
| 4 | 0.5 × scale | 0.428 | 0.163 | | |
| 1 | 2 × scale | 0.154 | 0.157 | | |
| 2 | 2 × slack + 0.25 × scale | 0.157 | 0.137 | 0.137 | 0.173 |
| 1 | 2 × slack + 0.5 × scale | 0.136 | 0.134 | 0.157 | 0.138 |
| **1** | **2 × slack + 0.25 × scale** | 0.134 | 0.132 | 0.133 | 0.136 |
| 1 | 2 × slack + 0.1 × scale | 0.135 | 0.132 | 0.132 | 0.134 |
| 0.5 | 2 × slack + 0.25 × scale | 0.134 | 0.132 | 0.133 | 0.133 |

We took the roomiest row of the flat part. The figures above 0.4 overstate the zone's part: that version of floors
was slow to leave pacing once a storm had put it there. The classic protocol gains too. At 200 sites, between the
first zones and these, it went from 0.29 to 0.22 on the surge and from 6.2 to 4.7 on `hover-correlation`.

At 800 sites (`scripts/measure-zones.sh built-ins`), all 12 built-ins cost 0.116 on the calm scenario, on both sides.

## Exact values, with a shortcut

A mean of three fifths must not be across `0.6`, and `nΣxx − (Σx)²` cancels. So `judge` computes with fractions and
rounds once. Roots and logarithms keep 384 bits. That made a sum of 30 logarithms take 6 ms, so those now try an
interval first, and fall back only next to the limit or to 0: 6 ms became 6 µs.

## What the tests found

- An overflow could give a margin of +∞, since the sum overflowed before its error bound did. Found by the test that
  feeds in arbitrary numbers.
- We broke the code in eleven ways: guards removed, squares too small, rounding the wrong way. The tests caught ten.
  The survivor was the slope's guard on x's variance, which its risk already implies. The guard is gone.

## Left open

- Covariance keeps no squares, and slope none of y, so they guess a spread from the mean. A field centred on 0 may get
  a cramped zone. That costs messages, never correctness.
- A value that sits exactly on its limit, such as no errors under `above = 0`, has no zone and is paced.
