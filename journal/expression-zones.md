# Expressions: bound each operation, not the Hessian

Any formula over means needs a zone that is proved, and roomy enough that correlation written out by hand costs at
most 1.5 times the built-in. Traffic below is in messages per site per second.

## The choice

The usual way is a tangent minus a quadratic, with the Hessian enclosed over a box on the means. We rejected it on
paper and did not build it. A variance is a small difference of two large means, so a box on the means must be tiny
for the variance to stay positive across it. And `abs`, `min` and `max` have no Hessian.

Instead each operation gets convex bounds from its operands' bounds, with its own curvature enclosed over a box on
its own operand ([the proof](../docs/internals/convexity.md)). The cost grows with the formula, not with the square of its
terms. What it gives up is cancellation between the curvatures of different operations.

| 30 terms (`cargo bench -p safezone-zones`) | derive (target 20 ms) | margin (target 5 µs) |
|---|---|---|
| `Σ p log p` | 0.09 ms | 0.9 µs |
| 30 products with roots, over a norm | 0.31 ms | 1.4 µs |

A formula of many more than 150 operations would pass 5 µs on a busy machine, where we saw 2.7 µs for the second row.

`scripts/measure-zones.sh expression`, at 800 sites, on seeds 1 to 3. The worst ratio is 1.16.

| Correlation | calm | drain | slow | surge |
|---|---|---|---|---|
| built-in | 0.116 | 0.116 | 0.135 | 0.133 to 0.135 |
| expression | 0.116 | 0.116 | 0.134 | 0.135 to 0.154 |

## What failed on the way

**Room is not free.** A product's curvature is the same everywhere, so the first version (the tag `baseline`) let
its factors move 64 spreads. The drain scenario then cost 0.603 at 800 sites, against the built-in's 0.116. A drained
site's count can go negative, and a square charges the cap squared for that. The reach is now 1 spread, as for
[the built-ins](zones.md).

**A mean is a poor guess at a spread.** With so short a reach, the guess matters. We shifted the two fields, which
leaves their correlation as it is (200 sites, seed 1; calm / slow / surge):

| Shift of x, y | Spread from the mean (f5eeb80) | From the formula's own variances |
|---|---|---|
| none | 0.116 / 0.134 / 0.136 | 0.116 / 0.134 / 0.137 |
| −90, −180 (about centred) | 0.126 / 0.499 / 0.524 | 0.116 / 0.134 / 0.137 |
| +5,000, +2,000 | 0.116 / 0.136 / 0.538 | 0.116 / 0.134 / 0.137 |

So the derivation looks for `mean(s) − mean(a) × mean(b)`. A formula that spells a variance another way falls back on
the guess: it is still sound, and may be dearer.

**Scaling before cancelling.** A run of 150,000 cases found a correlation with no zone at a slack of 0.09. One field's
variance was 10⁻⁷ of its mean squared, and a slope's uncertainty was applied to each of several huge terms that
cancel. Terms are now merged before they are scaled.

## A test that can fail

Random points against random limits almost never land where a bound is tight. So each case picks the point first, and
puts the limit just short of its value. A curvature bound that is only a tenth too small is then caught within 100
expressions. The wrong bound is passed in by the test, and is no part of any other build.
