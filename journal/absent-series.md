# Absent series, and series that stand still

In PromQL a sum over no series has no value, and a sum over series that stand still is 0. A rule's sums were 0 for both. That one gap caused
[a missed `== 0`](bugs/imported-alert-misses-a-counter-that-stands-still.md), [pages for want of a past](bugs/imported-surge-pages-everyone-for-a-whole-offset.md),
and [a choice between two wrong ratios](bugs/imported-ratio-pages-every-new-customer.md).

| Option | Outcome |
|---|---|
| Records of the weight 1 under another name | Not built. A hand-written `rate()` with no `where` would count them |
| Every record of the weight 0 makes its key known | Not built. It mends only `== 0`, and hand-written rules for silence would page for every idle series at the upgrade, and never forget it |
| A function `lines(test)`, which ignores weights | Built, and taken out: [nodes of ff81bee6 could not compile it](bugs/import-during-an-upgrade-cuts-off-old-sites.md) |
| Totals of the field `__line__` ignore weights | Chosen. Rules without it are as they were, and `scrape` names still series only while a rule has it |

The import tests the lines only where interval arithmetic shows that the 0 of an absent sum could fire. None of the guide's ten shapes needs it.
The test is wrapped in `abs`: a default zone adds up the risks of a `min`'s linear operands, and a linear test would have made every key cost traffic.

A wrong guess was that no lines mean no series. That holds only for a shipper that names them all: see [what it caused](bugs/imported-ratio-resolves-in-a-total-outage-of-a-log.md).

**Cost.** While such a rule runs, every series gives a record up to 50 times in the shortest window, and at most one for each reading. The rule has one to four more sums.
A `min` has no firing margin, so keys that fire under it cost more traffic. None of this was measured.

## The comparison with promtool

`crates/import/tests/drawn.rs` draws alerts with and without groups, over counters and histograms that come, go, stand still and reset. Pages go through `scrape`'s
own code and `rules test`'s evaluator, and the groups that fire are compared with those of promtool 2.42. CI runs seeds 0 to 199.

| Seeds | Code | Differences |
|---|---|---|
| 0 to 199 | The first version | It stopped at a group that was UNCERTAIN on 0/0 in one of several comparisons. Such quotients now have a value that does not fire |
| 1,000 to 2,999 | With that mended | None |
| 10,000 to 13,999 | With `ln`, `exp`, `^`, and quantiles as shares | None |
| 20,000 to 23,999 | With `__names_all__` | None |
| 30,000 to 31,999 | With `__line__` | None |
| 880,000 to 881,999 | With recording rules for a third of the alerts | None |

With one fix at a time taken out, seeds 0 to 199 gave 18 differences without the tests of lines, 3 without still keys, 4 without tiny means and 1 without `__bounds__`.
They gave none without the strict `<` at the top bound, which has a test of its own.

It does not draw rates that change within a window, limits inside a bucket, values at the limit, `for` or site labels. A rule without groups that is UNCERTAIN counts as not firing.
