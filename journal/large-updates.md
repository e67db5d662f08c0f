# Large updates: the leader fetches them

## The problem

A new leader has every site start its keyed streams. The start travelled inside a report, so everything else that the site had to say waited behind it.
A report that took 700 ms was dropped as old, and each probe had the start sent again on every route. On real machines, 6 of 8 failovers missed the 3 s.

The simulator showed it too, once it had lines of limited speed. Seed 106 has five sites with 15 kB of long keys each, and a line of 568 kbit/s: just over a second of data.
It gave a wrong answer in 15 of 30 timings. Healthy sites were called missing for every rule, and standbys took over one after another, each flooded in its turn.

## Options

| Option | What happened |
|---|---|
| The site waits longer before each further copy, and sends a large start to one candidate in 5 s | This was built first, and is what gave 15 of 30. One copy from every site at once is already too much |
| Standbys keep a copy of each stream | Not built yet. It would remove the start at a failover, but not the first start, an edit, a site's return or a flood of new keys. Those need pacing in any case |
| A second connection for large parts | Not built. Small messages would no longer wait behind large ones, but they would be dropped by the same full queue |
| A setting for the line's speed, and sites pace themselves | Not built. An equal share wastes the line when one site has much to say, and nobody would set it |
| **The site announces, and the leader fetches** | Only the receiver knows how much is on its way. Homa and NDP answer the same problem in data centres in this way |

The window needs no signal of congestion, which random loss would confuse. Bytes that were asked for and delivered within 250 ms prove that the line can carry that many, and the window is twice the most that has been proved.

## Figures

The 765 seeds of 30000000..30020000 that have a narrow line and over 1 kB of keys at a site, and the 1,262 that have a free line and over 3 kB.
Other fixes landed between the last two rows, so the last counts only failures in which the line was full.

| | Narrow: wrong, with a full line | Narrow: late under loss | Free: late under loss | Free: median alert |
|---|--:|--:|--:|--:|
| 1fcd747 | 17 | 5.5% | 1.0% | 639 ms |
| Announce and fetch | 1 | 2.2% | 0.9% | 647 ms |
| … and large orders go once | 1 | 0.7% | 1.0% | 637 ms |

Seed 106 now has no wrong answer in 30 timings. A fresh sweep then showed the other half of the problem, in seven plans that were replayed under six timings each:

| | Runs with a wrong answer, of 42 | Terms in a run |
|---|--:|--:|
| Announce and fetch, with an allowance of three packets | 23 | 5.0 |
| … and large orders go once | 6 | 2.4 |
| … and an allowance of one packet | 0 | 1.9 |

The cost, for each site and second: `safezone-lab backtest --scenario S --sites 100 --duration 3m`. So short a run counts the first start heavily.

| | Messages before | after | Bytes before | after |
|---|--:|--:|--:|--:|
| `customers` | 0.162 | 0.167 | 76 | 75 |
| `customers --for 0s` | 0.804 | 0.814 | 201 | 215 |
| `customers-bad-day` | 0.192 | 0.201 | 223 | 221 |
| `customers-bad-day --for 0s` | 0.895 | 0.916 | 559 | 579 |
| `customers-sparse --for 0s` | 0.754 | 0.757 | 144 | 144 |

## Wrong guesses

- *The flood is what sites send.* Half of it was what the leader sent. Each order repeated every name that the site had not confirmed, and a probe goes through every standby.
  So megabytes lay ahead of the leader's heartbeats, and that is what caused the takeovers.
- *A fixed 64 KiB at a time is enough for one site.* A flood of 6 MB of names then held back a real customer's alert for longer than 3 s. A site is now asked for as much again as it has delivered.
- *A site has a lease to deliver.* With a lease of 3 s, sites that were sending as fast as they could were called missing, and began again, for ever. The limit is now 10 s whatever the lease.
- *The policy should wait for any update that is on its way.* It then missed the moment to skip to the next round, the kernel asked for every open key, and `customers --for 0s` cost 847 bytes. Only a slow rule now waits longer for its lenders.

## What is left

A line that cannot carry a rule's state within its deadline still makes that rule late at every failover. Only a copy at the standbys can mend that.
The window can reach twice what the line carries in 250 ms, which overflows a short queue when the sites are near.
