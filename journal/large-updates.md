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

## When the line is full

Two details keep the leader's own repairs from making a full line worse.

- **`COPY_BYTES`.** A probe goes on every route, and to all late sites at once, so each answer to one may cross the line three or five times. A site therefore repeats a part
  only if it is under a quarter of a packet, and otherwise announces it again. The same limit holds for a report that the site itself sends on several links.
- **`is_full`.** While some announced part has to wait for room in the window, the line may be dropping any site's answer. No site is then called missing for a late answer, nor
  for a cut's deadline afterward, in which TCP sends it again. Leases run on, so promise 4 is untouched.

## The other direction

Seven seeds still gave wrong answers, each with 70 to 150 kB of names at a site. In nearly all, the trouble was in what the leader sent.

| What happened | Seed | The rule that was missing |
|---|---|---|
| A site ignored a large order because a later, small probe had reached it first by another route. So did every copy | 47007711 | Directives and queries have numbers of their own, and are taken from any order of the session |
| A site that answered every probe was called missing while its order was on its way. The leader dropped its stream, and fetched it again | 41230080 | While anything large is under way in either direction, only silence makes a site late |
| The probes of a dead site took all the names through the standbys, which then missed the leader's heartbeats | 43205364 | A site that is missing is sent nothing large |
| That site returned, and spelled out 69 kB of names to lend for keys of which it had no records | 43205364 | A key that has been released is treated as one with no directive |
| The last of eight sites was called missing for having waited its turn for 10 s | 42133672 | The 10 s do not run while the window is full |
| A report was cut down by counting statements, so three long names put off an old customer too | 42225772, 47001571 | It is cut down by their bytes, and one that does not fit holds up no shorter one |
| After a timeout, the model of TCP sent one packet in each round trip until all was repaired | 40042902 | The simulator's own error: RFC 5681 has the window double |

Ten plans (five of those seeds, most both whole and shrunk, and `flooded-leader`), each under 12 timings:

| | Runs with a wrong answer, of 120 |
|---|--:|
| f6a0d66 | 48 |
| Only silence counts, and nothing large goes to a missing site | 20 |
| … and released keys are not lent for, with the mended model | 14 |
| … and the 10 s wait for room | 12 |
| … and reports are cut down by bytes | 1 |

How long to wait before large bytes are sent again mattered less than expected. Of 240 runs, 3 were wrong with 0.7 s, 2 or 3 with a wait that doubled once or twice, and 3 with a fixed 1.4 s.
With 0.7 s, two more were late. The fixed 1.4 s was kept, since it needs no state, and a new link ends the wait at once.

## Wrong guesses

- *The flood is what sites send.* Half of it was what the leader sent. Each order repeated every name that the site had not confirmed, and a probe goes through every standby.
  So megabytes lay ahead of the leader's heartbeats, and that is what caused the takeovers.
- *A fixed 64 KiB at a time is enough for one site.* A flood of 6 MB of names then held back a real customer's alert for longer than 3 s. A site is now asked for as much again as it has delivered.
- *A site has a lease to deliver.* With a lease of 3 s, sites that were sending as fast as they could were called missing, and began again, for ever. The limit is now 10 s whatever the lease.
- *Copies of a large order were the trouble, so they should back off.* The copies were only the symptom. The first had arrived, and the site had thrown it away.
- *The policy should wait for any update that is on its way.* It then missed the moment to skip to the next round, the kernel asked for every open key, and `customers --for 0s` cost 847 bytes. Only a slow rule now waits longer for its lenders.

## What is left

A line that cannot carry a rule's state within its deadline still makes that rule late at every failover. Only a copy at the standbys can mend that.
If it cannot carry the state within a lease, a wait of `for` starts again, which is a wrong answer: seed 42133672 with random advice, where the line needs 10 s, under 1 timing of 20.
`flooded-leader` is late under most timings. Under 1 of 20, a site that returns takes 0.2 s too long over its five round trips, which with a lease of 3 s counts as wrong.
The window can reach twice what the line carries in 250 ms, which overflows a short queue when the sites are near.
