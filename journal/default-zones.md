# Default zones

**The problem.** A zone is built around a reference, which the leader must gather and send out. For 10,000 customers that costs more than push.
A calm key must cost nothing, and so must a key that the leader has never heard of.

For an error ratio, `limit × requests − errors` is a safe function that needs no reference. The question was how many other statistics have one.

## Which statistics have one

It must be concave and homogeneous, and not negative for an empty window. So the safe side must be convex and must hold the empty window.
That is so for every linear statistic, for a quantile, and for one side each of variance, entropy, Herfindahl and divergence. They come from the
same builder as the other zones, around a reference of zero, so the type that cannot be negated covers them too.

- **The other side of a variance** has a bound with no reference, `Σx² ≤ Tn`. It is sound, but holds only where the mean is near 0, so nearly every key would be
  an exception that no site could cover. Having none is more honest, and `rules check` says so.
- **A burn rate** is safe if either window is, which is a union and not convex. The sum of the two margins is concave, and if it is not negative then one of them
  is not. The long window's sums are larger, so a short spike does not make an exception.
- **A count that fires below** can have none: the empty window is the alarm.

## Zero must stay zero

Margins are rounded downward, with 10⁻¹⁰⁰ taken off for underflow. That made the margin of an empty key slightly negative, and also that of every key under
a limit of 0, so all would have been exceptions. Now a product with an exact zero is an exact zero, and a sum of nothing but zeros is 0. For an empty key under a
curved zone, the margin is 0 by construction.

## `min_records` was left out

A group is also not across while it has too few records. For any μ ≥ 0, `φ − μ (n − min_records × share)` is therefore sound too, and lets a key have a few errors with
no requests to set against them. But a site gets only its share of those: with 1,000 records and 5%, it is 50 errors over 800 sites, a sixteenth of an error each. The first error would
still be an exception, and busy keys would lose the margin that their requests earn. This is arithmetic; I did not run it. It might pay in a fleet of under 50 sites.

## Cost

From `cargo bench -p safezone-rules` at 89eaf5c, for one key:

| Rule | Default margin | Exact finding |
|---|--:|--:|
| Error ratio | 12 ns | 23 ns |
| Rate | 13 ns | 540 ns |
| Burn rate | 27 ns | 1.5 µs |
| Quantile of 9 buckets | 34 ns | 2.3 µs |

So a site checks 10,000 keys in well under a millisecond. The property tests put the limit one `f64` short of the value, and make each record a site.
