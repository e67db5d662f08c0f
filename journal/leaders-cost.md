# What a million keys cost the leader

**The aim** was one core, 4 GiB and no step over 50 ms for one rule over a million keys at 800 sites, and ten such rules on eight cores.
Once started, a rule with a long `for` meets all three, and one with the 3 s deadline just misses the step. A cold start misses the core and the step. [The performance page](../docs/performance.md#many-keys) has the figures.

## The roofline

From [the bytes that sites send](ledger-traffic.md), a slow rule has about 11 million statements. Some 300,000 change or get a directive each second, and its start takes about 28 million directives.
A change needs about ten binary decisions of the coder, and five cache misses that can overlap: 100 to 150 ns. That is **0.04 cores**, and 4 s for the start.
Two copies of a 16-byte statement, one for the codec and one for the book, take **0.35 GB**. These are estimates. The measured leader takes nine times those cores, and three times that memory.

## What each change gains

The first 72 s of `backtest --timing` with `for = "1m"`, for one key in 31 of `long-tail --seed 4711`. Four builds ran side by side on a core each, three times, on a shared machine. Each pair sends the same bytes.

| Change | Commits | Cores before | After | Longest step before, ms | After |
|---|---|--:|--:|--:|--:|
| Short rows in place, and the codec's statements in 16 bytes | `3df884b9`, `71317fd4` | 0.052–0.066 | 0.042–0.047 | 160–260 | 185–231 |
| A book by site, with running totals for each bucket | `9871e669`, `8de75ecc` | 0.027–0.033 | 0.024–0.028 | 32–38 | 33–52 |

The fall between the rows is from other changes: five tiers of sites, and integers in the judge. Running totals gain less than was guessed, at least on a sample this small.

The rest bounds the time that others wait, and was not timed alone:

| Change | Why | Evidence |
|---|---|---|
| Rules in lanes, with slices of 50,000 statements | One thread had all rules | A storm of 100 rules on four saturated cores ended after 4.9 s, and 11.6 s before. That includes the next row, and faster pages |
| Reports wait in an inbox | Decoding was half of the driver's time, and had no bound | [At the target](run-at-the-target.md), 19 terms in 227 s became one. Long steps also stopped costing the lead meanwhile |
| Queries, releases and last words in slices | Each goes by keys times sites | By reading |
| Probation is suspended while a site waits for the leader | 540 healthy sites never came back | None was lost for 190 s in the next run, which also had a fairer line. A story that was written for it passed without the change, and was dropped |
| A late round moves on, keeps its patience, and releases keys as it goes | A lagging leader put every open key to every site, and lagged more | Made after the third run. No story has a leader that slow |

## Options that were not built

| Option | Why not |
|---|---|
| A thread that owns each rule | Orders, views and edits read all monitors in every step. Lanes that join need no locks, and no scheduler in the simulator. Their price is that the slowest lane sets the step |
| One copy of each statement | The codec is ahead of the book by the ticks that wait. Memory was within its target |
| Keep the cells by bucket, and only add totals | A site that leaves would still cost a pass through every list, and at the target one leaves every few seconds |
| Split a direction into short frames | A list that is cut into k costs log k more bits for each bucket, and updates would stay whole |

## At full size

All million keys, 92 s from a cold start with full windows, on one thread. The build was `f51799ce` with timers and a counting allocator, which are not in the tree. One run of each rule shared 32 quiet cores.

| Each 18 s | Cores with `for` | Longest step, ms | Heap, MiB | Cores within 3 s | Longest step, ms | Heap, MiB |
|---|--:|--:|--:|--:|--:|--:|
| First | 0.47 | 269 | 622 | 4.0 | 1,031 | 3,886 |
| Second | 1.06 | 296 | 1,156 | 2.6 | 446 | 2,197 |
| Third to fifth | 0.34–0.38 | 365 | 1,184 | out of time | | |

With `for`, calls of 8 ms or more took 19 s to decode, 13 s to enter statements, 5 s to write directions and 3 s to find releases, of 53 s in all.
The longest to decode took 139 ms, and the longest to enter 121 ms. A slice ends only between frames, and the largest sites' are long.
So 50 ms needs a decoder that can stop within a frame. A rule with the 3 s deadline also needs its sites decoded side by side, since a lane has one core.

## One rule on all cores

On real machines, ten rules used 2.5 of eight cores while six had no status. A rule had one thread, and each step waited for the slowest.

| Option | Outcome |
|---|---|
| A free thread for each rule | Not built. The rule that needs three cores would still have one, and the simulator would need a scheduler |
| **Keep the join, and cut each rule's slice into jobs that any thread may take** | Chosen (`b79a9576`). Decoding and requests go by site, and the book and its proofs by 16 shards. The mirror, the review of pushed keys and queries followed |
| A decoder that can stop within a frame | Not built. One function describes both directions, so it would be a coroutine, which the model check cannot clone. Only a start has long frames: the 50 largest sites' first replies, of 30 ms each at a quarter of the keys |
| Cut those replies by cutting their directions | Not built. By estimate it adds 1 to 3% to ten minutes' bytes, and writing the directions would still take over 50 ms |

To measure, `backtest --tape` writes down what the leader is told, and `bench-tape` plays it with no sites. It checks every order against the tape, so it also shows that a faster leader says the same.

At full size, on eight cores, the work of 0.86 to 0.94 cores keeps the driver busy for 0.25 to 0.27 of the time. So a round takes **3.3 times less time than its work**, and a start 2.9 times.
The rest of the factor of eight goes to frames of uneven length, and to sets that one thread updates.

The next run at the target had a status for all ten rules, on 2.5 to 3 cores. It still had idle cores while slow rules waited for the leader at their start, and the rule with the deadline waited behind them at each slow beat.
By reading, a batch of reports ended at the first site that came twice, and frames that lacked ids were tried again on one thread. `522aaf24` mends both, and lets the rule with the deadline go first. It was not timed alone.

**That priority starved the slow rules.** They yielded whenever the other had any work, and at 800 sites some report is nearly always waiting. In the next run, on slower processors, one had no status for 280 s.
It directed 30 sites a second while cores were idle. Now they yield only to a backlog, and never once one of their rounds is 2 s old. A story shows the first of those conditions.

## Cheaper statements

One tape has the first 37 s of a rule with the 3 s deadline, for one key in four. Each build played it three times, in turn, on one core of a busy machine, and gave the same orders. Each row adds one change.

| Change | Commit | Processor seconds: median | Range |
|---|---|--:|--:|
| None | `b79a9576` | 19.0 | 18.2–20.3 |
| The book's tables miss the cache once, and are fetched ahead | `86ba55e1` | 16.6 | 16.1–16.8 |
| The usual row is two plain numbers, and not varints | `fe71c2ac` | 14.7 | 14.1–15.7 |
| The coder's decision is inlined, with no division | `55eec2cc` | 13.5 | 12.4–13.8 |
| The codec's statements are fetched ahead, and sorted lists merged | `883828d5` | 13.2 | 11.4–14.2 |
| Directives are merged into the earlier ones, and not sorted in | `7f09f5cf` | 12.2 | 11.2–12.9 |

Each of the last two is within the noise.

A wrong guess: the decoder and the book were taken to be all that mattered. With one key in eight, a fifth of the time went to the policy's review, which read each site's row of a key with two cache misses, one after the other.

**The distance from the roofline.** The slow rule takes 0.3 cores, where the estimate above is 0.04. No function has over 6% of the profile.
The estimate left out that each decision of the coder is a branch that cannot be predicted, and that a directive and its empty reply cost nearly as much as a changed row.
Not tried: huge pages, which the allocator is built without, and one copy of each statement.

## A hundred rules

With 100 rules over 10,000 keys at four sites, a thousand customers fail at once. Those 100,000 alerts were up to 16 s late.
In three runs on 20 to 32 quiet cores, the first now came 0.6 to 0.7 s after the beat, and the last 1.6 to 2.2 s after. A crossing may wait 1.5 s for its beat, so **the 3 s hold only if it comes late in one**.
The runs ended after 1.9, 2.9 and 3.5 s. The first two had a shorter window. The tail is about nine commits in a row, which take a second in all.

A later profile, on four saturated cores, put the keyed rules' work at 0.55 s of processor time for the storm's updates, and 2.4 s for the next five seconds. The pager took as much.
