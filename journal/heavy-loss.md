# Testing a fleet that loses 30% of its packets

**The problem.** `a_fleet_outlives_the_links_that_heavy_loss_ends_and_its_lateness_is_counted` played one seed for three minutes. It required one stored finding over most
sites in the last 40 s. At `f4ab5301` the last one came at 194 s, and nothing was stored in the 46 s that followed. The new rules for pages and the changes to takeovers were suspected.

**The short answer.** The product stores findings as often as `b222729a` did. The test judged one draw, and now judges a rate.

## Old against new

    safezone-lab backtest --scenario waves --sites 40 --window 1m --duration 3m --coordinators 3 --loss 30% --seed N --json

Each figure with a ± is a mean and its standard error.

| Seeds 1 to 60 | `b222729a` | `f4ab5301` |
|---|--:|--:|
| Changes | 13.5 ± 0.5 | 13.6 ± 0.4 |
| Changes with a cut | 12.2 ± 0.4 | 12.4 ± 0.4 |
| The same after 200 s | 2.8 ± 0.2 | 2.7 ± 0.2 |
| The last of them | 227 ± 1.5 s | 228 ± 1.6 s |
| The longest time with no change | 38 ± 1.5 s | 38 ± 1.3 s |
| Seeds in which that is 46 s or more | 13 | 11 |
| Seeds with no finding over most sites after 200 s | 1 | 3 |

With `--duration 6m`, the findings over most sites after 200 s were 15.1 ± 0.3 in 120 seeds of the old code, and 15.2 ± 0.3 in 105 of the new.

**Our wrong guess** came from the first few seeds, of which the old code passed 8 of 8 and the new 5 of 7. The first 40 long runs also leant that way, with 16.0 against 14.7. The further ones leant the other way.

## The silent 46 s

The loss also strikes the links between the coordinators, and their writes to the store. So a standby soon misses the heartbeat, or the leader its majority. A new leader's first cut waits 1.4 s for the slowest sites,
and its finding must then be stored. Over the 60 seeds, 706 of 4,794 terms stored a finding, which is one in seven.

In those 46 s, 27 terms began and ended, with a median length of 1.2 s. Only one came to a decision, at 216.4 s. It waited behind a write that took 1.2 s, and another coordinator claimed the lead 5 ms before that
was done. So at this loss a crossing can go unreported, as it could in `b222729a`.

## The test that replaces it

It plays seeds 1 to 6 for six minutes each. Every run must have a finding over most sites after 300 s, where the old one asked for 200 s. Every run must count its lateness, and break no promise about a cut, as before.
Together they must store one such finding in 20 s from 200 s on, which is 66 in all, where the old one asked for one in 40 s. In 37 groups of six seeds, of both versions, the fewest was 74.

| Fault that was put in | The old condition | The new one |
|---|---|---|
| Sites do not dial again | fails in 8 of 8 seeds | fails at its first seed |
| Coordinators do not dial each other again | fails in 8 of 8 seeds | fails at its first seed |
| Every return of a site holds findings back, much as in [an earlier mistake](bugs/healing-links-page.md) | fails in 12 of 55 seeds | fails in 3 of 3 groups, with 34, 35 and 48 |

The last row is counted from the command's output. A first version, with four seeds and one finding in 30 s, let that fault pass, so we raised it.
