# Judging quickly, and never guessing

A finding compares the limit with the exact value, rounded once. Two faults showed what that had cost.

## A healthy divergence stalled every leader

Logarithms were taken to 384 bits, at 0.2 ms each, unless an interval of `f64`s was narrow relative to the value. Traffic that follows its mix has a divergence
near 0, which is a small difference of large terms, so the healthy case was the slow one. The leader judges once for each site to name the movers. With 200
categories and 60 sites, another rule's alert took 4.1 s, and each coordinator spent 3 s of processor time on the same sums in turn.

Loosening the width would have broken the promised accuracy, and a thread for judging would have hidden the cost without removing it. Instead the divergence is written as
`Σ m h(p/m − 1)`, with `h(δ) = (1 + δ) ln(1 + δ) − δ`. No term is negative, δ comes from exact integers, and near 0 `h` is a series. Nothing cancels, so the interval is
narrow at any size. Entropy near 0 got the same care. One judgement of 200 categories takes 97 µs (`cargo bench -p safezone-zones`, 89eaf5c). The same alert
took 0.8 s with 60 sites and 0.2 s with 240, which is the wait for the next beat, and no coordinator spent over 0.5 s in the whole run.

## `exp` had silent cut-offs

Inexact numbers were fractions with 384 bits. To bound their size `exp` was undefined above 2,000 and 0 below −2,000, and a difference that cancelled 340 bits was called 0.
Each could turn a value that is across into one that is not. Larger constants would only have moved the fault.

Now an inexact number is an interval with a 64-bit exponent. It is worked out at 128 bits, then 512, then 2,048, until both ends round to the same `f64`. If they never do,
the value is undefined, and the rule is UNCERTAIN.

That brought the first fault back in a new form, which I found by timing it. `log(a) − log(b)` with a equal to b is exactly 0, and showing that takes all three
precisions: 14 ms. `log(0)` also tried all three, for 6 ms. So a value outside its domain is now retried only if some part's sign was in doubt, and the ranking of movers uses
`Condition::estimate`, which never refines. What remains is 14 ms for each alert whose logarithms cancel exactly, at each cut.

One exact value was still taken for a guess. A cosine of 0 is 0 times the reciprocal of a root, which made it an interval from 0 to 0, and a fractional power
refused that as "perhaps negative". So `cosine(x, y)^0.5` stayed UNCERTAIN. An interval that holds only 0 is now exact again, which also mends `max(…, 0)^0.5`.

## How many rules

A file of 10,000 rules was accepted, and then no alert came. Now a file holds at most 2,500, and the refusal points to `by`. With 2,500 rules that all cross together, three sites and three
coordinators on a busy machine, the last of them changed within 1.5 s in each of three crossings.
