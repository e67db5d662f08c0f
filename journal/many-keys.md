# Many keys

**The problem.** A rule for each customer does not scale: each has its own reference, floors and cuts. Push does scale, but sends every key
that changed. On the `customers` scenario that is 1,359 bytes a second from each site even with `for = "1m"`. The aim was a twentieth of
push's bytes, for few more messages, with every group exact. [docs/internals/groups.md](../docs/internals/groups.md) says how it works now.

## The result

Push's bytes here are in its earlier code. [With a fair one](fair-push.md) they are half as many or fewer, and several of these targets are missed.

800 sites for 20 minutes, three coordinators, seed 101, at 60aca04. Figures are for each site and second, and include the start. The checker
judged every group, and found no broken promise. The command is `safezone-lab backtest --scenario NAME --for 1m|0s --seed 101`.

| Scenario | `for` | Messages | Target | Bytes | Push's bytes | Target |
|---|---|--:|--:|--:|--:|---|
| `customers` | 1m | 0.127 | 0.17 | 54 | 1,359 | 1/20 of push |
| `customers-calm` | 1m | 0.124 | 0.13 | 39 | | 50 |
| `customers` | none | 0.718 | 0.80 | 188 | 5,093 | 1/20 |
| `customers-sparse` | 1m | 0.128 | 0.17 | 28 | 209 | 1/4 |
| `customers-sparse` | none | 0.708 | 0.80 | 136 | 917 | 1/4 |
| `customers-bad-day` | 1m | 0.127 | 0.25 | 154 | | 1/2 |
| `customers-bad-day` | none | 0.739 | 1.0 | 448 | | 1/2 |
| `customers-sparse-bad-day` | 1m | 0.127 | 0.25 | 55 | | 1/2 |
| `customers-sparse-bad-day` | none | 0.718 | 1.0 | 215 | | 1/2 |

This is one seed, not five: a dense run takes over ten minutes of a core, and 8 GiB. Push was not run on the bad days, which have the same traffic
as the ordinary ones and more errors. On seed 102 the sparse rows were 0.128 and 25 bytes, and 0.707 and 118.

Since 68661d5 a key that looks like an incident is cut at once, which changes only the rows with `for`. On seed 103:

| Scenario, `for = "1m"` | `customers` | calm | sparse | sparse bad day |
|---|--:|--:|--:|--:|
| Messages | 0.133 | 0.122 | 0.132 | 0.132 |
| Bytes | 49 | 33 | 26 | 50 |

With the 3 s deadline, most of the bytes are now the headers of the messages. The rest, in a steady 90 s of `customers`, were 3,404 bytes of pushed
sums, 1,210 of floors, 861 of update headers, 457 of names and 452 of orders.

**The leader.** At 800 sites and 10,000 customers with the 3 s deadline, it spends 180 ms of a core in 15 s on its steps and on decoding and
applying updates, and the rule holds 19 to 26 MiB. Its longest step is 5 ms, and 72 ms at the start. The first 15 s take 445 ms, of
which about 260 are the first streams. A new leader pays that again, and the worst case of the time budget has only 200 ms to spare.

**100,000 customers are not won.** On 200 sites with a window of one minute, for 50 s, the leader took 0.14 of a core and 123 MiB, with steps of up to 155 ms. But
the small keys were too small for the 21 lenders that the bound on their floors allows. 5,780 keys were pushed, and it cost 2.16 messages and 11 KB.

## The choices

**Who covers the exceptions.** The first plan was to pick a few donors for each key. But the leader cannot know where a key is large without cutting it,
and nine keys in ten have an exception somewhere, so it would start by cutting everything. Whole sites lend instead, which takes no order about any key.
How many is the setting that matters most. On 100 sites for 8 minutes with `for = "1m"`:

| Lenders' part of the records | 0.35 | **0.5** | 0.65 |
|---|--:|--:|--:|
| Bytes | 58.9 | **52.9** | 54.1 |

We began at 0.25, guessing that lenders were the cost. On 60 sites that gave 83 bytes, and 0.45 gave 60. The cost was in the keys that they failed to
cover: each is named to all sites, asked for at several ticks, pushed, and released. Where a floor goes matters little. Half a fall, one and one and a half
under the margin gave 53.5, 52.9 and 53.5.

**Letting keys stay open.** With a long `for`, some key of 10,000 loses its proof at nearly every heartbeat. An order for each would double the messages. Since a
calm key cannot fire within `for`, it waits, and one query asks for the past. The bound on messages then does not depend on the data, and a new leader
uses the same query to take over a wait. The price is that `pending_since_tick` can come late. At first any open key could use the few early orders, and calm keys
used them all up, so that on real processes a group fired without having been seen pending. They now go only to keys whose floors look like an incident.

**Statements that describe themselves.** A floor under a default zone has no reference, so it does not belong to any leader. Sites keep their directives through
a failover, and the kernel never needs to know what was ordered. That made it needless for standbys to follow the floors.

**Bits.** An update's ten empty lists and its header took 23 bytes as postcard, and take 13 to 15 as one stream of bits. A pushed key costs about 0.6 bytes a beat.

**A way back to push.** We first left this out, as the bad day did not need it. Thin traffic does: on 16 sites with 2,000 records a second, 2,000 customers and a window of
30 s, some tiny key has its first error at nearly every beat. That cost 1.68 messages and 718 bytes, against push's 0.67 and 538. With the budget it was 0.90 and 521.
A `for` of a few seconds still costs about 1.9 on such traffic, because some wait ends between every two beats, and takes a query.

**Few keys.** Real processes showed a key as pending only as it fired, since a calm key had used the early orders. A query in every round would cure that for 0.33 messages,
twice the target. But with a long `for`, pushing costs no message at all, and 500 pushed keys take about the bytes of one order and its answer. So up to that size every open key is cut at
once, and pushing is the way out. The same smaller budget helps the 3 s deadline. These are random arrays of 4 to 16 sites, replayed for 7 to 14 minutes with `safezone backtest --panes FILE --statistic mean --above 0.05 --window 60s`,
in messages before and after 4a9dfeb:

| Traffic | No `for` | `for = "5s"` | `for = "15s"` |
|---|--:|--:|--:|
| 100 keys, 20 records a second | 0.803 → 0.706 | 0.999 → 0.903 | 0.175 → 0.138 |
| 50 keys, 5 a second, steps of 3 s | 0.906 → 0.694 | 1.149 → 0.937 | 0.163 → 0.126 |
| 200 keys, many near the limit | 0.995 → 0.712 | 1.539 → 1.255 | 0.161 → 0.140 |
| 2,000 keys, 500 a second | 0.970 → 0.970 | 1.200 → 1.200 | 0.203 → 0.210 |
| push, on any of them | 0.667 | 0.667 | 0.11 |

With more keys the budget for incidents rose from 0.07 to 0.3 messages a round. On seed 104 with `for = "1m"`, `customers` on 200 sites then took 0.146 messages and 53 bytes, calm on 200 sites 0.126 and 36, and sparse on 800 sites
0.134 and 27. Two costs remain: thin traffic over many keys, and a short `for`. For the second, a wait could be dated back by a query that travels with the next report, so that it ends on a beat. We have not tried that.

## What went wrong

- **The start pushed half of all keys.** New lenders stated their floors for the beat that had just been sealed, while the leader was still judging the one before. On 100 sites it
  then asked for 5,360 keys, at a cost of 110 KB for each site. It now moves on to that beat.
- **Keys that no lender had** caused a query in one beat of five on sparse traffic at 100 sites: 0.97 messages. Each such surprise now pays for more lenders, which gave 0.75.
- **A candidate that asked on two links got two streams**, whose numbers collided, so that a healthy site was declared missing. The simulator found it in its first 300 seeds.
- **A site that returned waited for the next round**, which made recovery miss the 3 s by a tenth of a second. It now joins the round at hand.
- **A wait started in the past of another fleet**, after a site had retired. Our first cure was in the leader's memory, and a failover forgot it. The stored fleet now says when it was regrouped.
- **A group fired at one tick of a query, and was announced on the cut of a later one**, where it was already back under its limit. Random advice found that in its first 150 seeds. Only the cut that is published can now start or stop a firing.
- **A bound for each list bounded nothing.** A hostile report of 4 MiB and many lists decoded to about 512 MiB. They now share one allowance.
- **A flooded leader stayed uncertain for good.** It waited for room before asking for new streams, and the flood's partial alerts held the room. It now just asks every two minutes.
- **The kernel is not small.** We aimed at 300 lines. The rounds and the judging are about 500, and keeping 800 streams in order and their totals exact is as much again.
