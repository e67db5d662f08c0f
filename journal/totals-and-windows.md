# Counts, sums and several windows

**The problem.** Every statistic was a function of means over one window, and every zone divided by the count of records. A count is not such
a function: it doubles with the traffic, and has a value when there are no records at all. A burn rate has two counts. Yet a request rate, a
count of errors and a burn rate are among the commonest alerts, and without zones each would send its sums at every beat.

## The share takes the count's place

I began to design a second kind of zone for totals. But the proof for expressions uses only two things about the count n: it is linear in a
site's share and drift, and it is positive for the fleet. The share has both properties, and is 1 for the fleet. With n set to the share, a total
is a "mean", and the whole derivation applies unchanged, curvature and rounding included. So there is one new statistic, `Totals`, and no new kind of
step. Sums of different windows are just more coordinates, so the protocol does not know that a rule has several.

## A burn rate needs the limit moved inward

A mean over a window is now a ratio of two totals. The automatic zone bounds a quotient by its curvature, and so charges a site whose traffic
differs from its share, even when its error ratio is the same. Only the sign of `f − T` matters, though, so the limit can move through constants,
`min` and `max` until it meets each ratio, which is then linear.

Messages per site per second, from `SITES=200 scripts/measure-zones.sh totals` with the leader of 558b076, seed 1. No run broke a promise.
Push sends 0.67. The limit is 5% beyond the worst value, except where a surge crosses it and recovers.

| Rule | `calm` | `drain` | `surge` |
|---|--:|--:|--:|
| A share of the records over 10 minutes, for comparison | 0.116 | 0.116 | 0.130 |
| A rate, above | 0.116 | 0.116 | 0.116, with no crossing |
| A rate, below | 0.116 | 0.116 | |
| The lesser of a share over 10 minutes and over 1, by curvature | 0.122 | 0.123 | 0.166 |
| **The same, with the limit moved inward** | 0.116 | 0.116 | 0.133 |
| A rate over 2 minutes, against 8 minutes ago | 0.123 | 0.128 | |

I expected `drain` to hurt the plain rate, since a drained site falls far under its share of the limit, and to hurt curvature much more than it
does. Neither happened: floors move slack between sites whatever the function is. The gain is in the crossing. Windows of an hour were not measured.

## A count at its limit

"Fire on any such record" is `count()` above 0, and its everyday value is exactly at the limit, where no statistic had a zone. A single
total moves in whole steps, so its zone puts the limit halfway to the next one. A mean that sits exactly at its limit still has no zone.

## What a rule writes

`[5m]` and `offset 1h` follow a statistic, and mean what they do in PromQL. Named windows in the rule's table would have needed a second
place to look. `min_records` applies to the window that reaches furthest back: on the present one, it would silence a comparison with an hour ago in just
the outage that it is for.

A long window keeps its newest end at the present tick, and only its oldest end moves in steps. Moving both would keep its length exact, but a
spike would then wait up to a step to be seen, and the 3 s would not hold.
