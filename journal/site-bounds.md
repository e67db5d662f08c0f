# How far one site is believed

**The problem.** Sites are the likeliest machines to be broken or broken into. A lie about sums cannot be detected, but at 25d0f9c one
site could also stop everyone: by naming ever higher terms, or one huge term, or a start in the far future, or a caveat that etcd
refused to store, or by sending 16 MiB reports until the coordinators ran out of memory.

The rule is now that a site can only make itself missing. [The threat model](../docs/reference/threat-model.md#what-one-site-can-say) lists the bounds.

## Terms

A site must be able to tell a coordinator of a higher term, since that is how epochs keep rising when the store has gone backward.

| Way | Why not |
|---|---|
| Ignore sites' terms | Gives up promise 3 after a restore |
| Believe a term up to the clock | A term is the second in which it began, so the clock is nearly always past it. The site deposes the leader once a second |
| Believe only most sites | One site that alone saw the forgotten term would stay missing |
| **Most sites always; one site within the clock's bound, and once in ten minutes** | |

A hostile site can so cause one failover at each coordinator in ten minutes, which is within the time budget.

## Sizes

A report decodes to many times its size, so the limit must apply before it is read. It comes from the rules, and never falls while a
coordinator runs, because a site reports under the old rules until it has the new. The token bucket belongs to the site and not to the
link, or dialing again would refill it. An empty bucket only slows the reading, so TCP pushes back and nothing queues.

In the test that floods three coordinators with 16 MB reports, none passes 200 MiB. The same attack used to take over 2 GiB.

## Shortening the lease

A site may have been silent for longer than the new lease, quite properly. Each site's lease now has an end of its own, and a change of
rules brings that forward to no sooner than a cut's deadline.

## Holding SAFE back

A flapping site used to hold SAFE back for 45 s, because each return to SAFE cost a cut of the whole fleet. That was an exception to two
promises. But a status need not rest on a new cut: if the floors of all sites prove the safe side, the last whole cut will do. So the hold,
its reason code and the checkers' excuses for it are gone. The `flapping` row costs 0.119 messages for each site and second, as it did
with the hold (`safezone-lab backtest --suite flapping --seeds 1..1` at 2713c23).
