# The goals for silence and storms, and where each stands

Ten goals were set for traffic, storms and the leader. **Two are met in part, and eight are missed.** This has each one's figure, its roofline, what was tried and what stands in the way.

| Measure | 0.2.0 | Now | Goal | Roofline |
|---|--:|--:|--:|--:|
| Messages for each site and second at the target, when calm | 6.5 | **4.8, 5.5** | 2.0 | 1.0 |
| … bytes | 3,052 | **2,870, 3,018** | 1,500 | not known |
| Messages with only the nine slow rules, and 30,000 customers | not measured | **1.21** | 0.34 | 0.11 |
| A hover with 1% loss and distant coordinators | 1.03 | **1.03** | 0.75 | 1.0 |
| 100,000 keys at 800 sites are in the stream after, s | 13.9 to 14.8 | **7.8 to 9.6** | 3 | 1.4 |
| A million at four sites, s | 12.8 to 14.5 | **9.7 to 13.1** | 5 | 3.3 |
| The leader's memory at the target, GiB | 11.2 | **11.8** | 4 | 1.8 |
| An idle step at 8,000 sites, ms | 28 | 0.46 at the median, and **1.2 to 1.6** on average | 0.5 | next to 0 |
| The longest step of a cold start at the target, s | 4 | **0.50, 0.28** | 0.1 | 0.05 |
| A site with a million keys restarts in, s | 3.45 | 0.5 to **1.4** | 1 | 0.3 |

The figures at the target are from [single runs on many machines](every-site-restarts.md), and not from three. The hover and the nine slow rules are simulated, with one seed each.

## What was tried, and what stands in the way

**Messages at the target.** The roofline is one report in each beat of 1 s. [Fewer probes](fewer-probes-and-scans.md) and [asking ahead](asking-ahead.md) were built, and slow rules on different beats were tried and lost.
[Seven messages in ten](every-site-restarts.md#what-the-messages-are) are the orders and replies of rounds. The quick rule asks every site in most rounds, which alone makes three messages a second, and asking ahead is switched off beyond 2,000 pushed keys.
So 2.0 needs that step in fewer than one round of three. The first thing to try is asking ahead with no such bound, at a price in bytes.

**Bytes at the target.** We have no true roofline. One slow rule over a million keys takes 734 bytes by itself and the quick one 1,742, so the goal is under what the quick rule takes alone. Messages that say nothing would be about 650 of today's bytes.
[Shorter names](storms-side-by-side.md) were built. The rest is statements and pushed sums, and the ten rules state the same customers ten times over. Sharing a statement between rules was not tried.

**The nine slow rules.** The roofline is one report in each tick of 9 s, and each step for all sites adds 0.22. So the goal allows one such step in a round and nothing else, where a round at the target takes up to seven steps, one or two of them for all sites.
[Their steps already share their orders](fewer-probes-and-scans.md#slow-rules-on-different-beats-tried-and-not-kept). **It was not measured at the target.** The figure is from a backtest of 180 s with its cold start, at 800 sites with 1% loss, distant coordinators and seed 10402. Its windows were cut to 20 s, which gave 1,919 changes, so it is far from calm. No promise broke.

**A hover, with distant coordinators.** Every site must speak in each beat, and [the beat is 1 s at 70 ms](beat-under-loss.md), so the roofline is 1.0 and the goal is beyond it. Loss adds next to nothing.
The goal needs a beat of 1.4 s, and the worst failover leaves only 175 ms of the 3 s. Committing the first change with the claim would free 140 ms more, which is too little. Nothing new was tried.

**100,000 keys at 800 sites.** A crossing waits 0.75 s for its beat, and storing the changes takes 0.4 s, which with one round trip is the roofline. But every site is told to push every key: [80 million directives](storms-side-by-side.md#options-that-were-not-built-and-wrong-guesses), and about 40 s of processor time.
In two runs of three the first key came after 8.4 s or more, and the last within 0.7 s of it. A direction would have to be one object that all streams share.

**A million keys at four sites.** [The entry on storms](storms-side-by-side.md#what-stands-in-the-way) has the roofline of about 3.3 s, and the eleven changes. The first decision takes 6 s, where the goal leaves 1.5.

**The leader's memory.** The roofline is 32 bytes for each of 59 million statements. [Less spare room](storms-side-by-side.md#options-that-were-not-built-and-wrong-guesses) saved 2%, and holding a statement once would save about 15%. The goal needs another layout of the book and the codecs.

**An idle step.** [A step goes only through the streams that have changed](fewer-probes-and-scans.md#steps). The median step meets the goal, and the mean does not, because leases are still checked for all sites every 30 ms.

**The longest step of a cold start.** The roofline is the step's own budget. [Updates come in parts](storms-side-by-side.md). What the longest steps are still made of was not traced.

**A site's restart.** See [its entry](quick-restart.md). The goal is met just after a checkpoint, and missed just before the next.

## The new measurements

`b222729a` and `72b17b1f` took turns, three times each, on 32 idle cores. Every run is listed.

| | `b222729a` | `72b17b1f` |
|---|--:|--:|
| 100,000 keys at 800 sites: the last is in the stream, s | 14.8, 13.9, 13.9 | 7.8, 9.6, 8.8 |
| … their rule has no status, s | 14.8, 12.8, 12.8 | 6.0, 9.5, 8.9 |
| … another rule has none, s | 1.18, 0.16, 0.44 | 0.05 in each |
| … the leader's peak, GiB | 1.3, 2.6, 2.7 | **1.5, 3.9, 3.9** |
| 8,000 sites: from when a step is due to its end, the mean in ms | 19.6, 18.6, 27.7 | 10.0, 10.6, 11.4 |
| … a step with no input, the median in ms | not logged | 0.46, 0.41, 0.46 |
| … the same, the mean | not logged | 1.4, 1.2, 1.6 |
| … the longest step, ms | not logged | 293, 336, 318 |
| … the leader's cores | 1.22, 1.15, 1.43 | 0.83, 0.91, 0.95 |

The storm is the first of `checks/mass_change.py --sites 800 --no-pages`, with fresh keys, and every key had its right value. The times count from the last batch, and sending took up to 1.6 s.
The steps are from 18 s of `bench-leader --sites 8000`, with ten customers under the target's rules and windows of 10 s. Both builds had the newer one's stand-ins.

## What is worse than in 0.2.0 by over a twentieth

| Figure | 0.2.0 | Now | Why |
|---|--:|--:|---|
| Time with no answer after a failover at the target, s | 12.3 | 7.1, and 70 | The second is on slower hosts that lost a quarter of their time. [That was not told apart from the code](every-site-restarts.md#the-sixth-run) |
| … for the quick rule in a storm | 3.6 | 10.1, 3.8 | Not traced. In the first, two pairs lost a member during the storm, and 0.2.0's run had no pairs |
| Late answers at the target | 31 | 45, 46 | Not traced. Most came as the storm began and ended |
| The leader's cores at the target, when calm and in a storm | 2.1, 2.8 | 2.2 to 2.4, 3.5 to 3.6 | Other hosts. Not traced |
| … its memory, GiB | 11.2 | 11.8 | Not traced |
| The leader's peak in a storm at 800 sites, GiB | 2.6 | 3.9 | It came with a storm that is 5 s shorter. Not traced |
| A site with two plain rules, MiB | 35 to 37 | 40 | Not traced |
| … with 20 rules over 100,000 keys | 279 to 298 | 300 to 308 | Its checkpoint has the totals, which [halve its restart](quick-restart.md) |
| … with three over a million | 494 to 495 | 503 to 524 | The same |
| … in their restarts | 404 to 425, and 483 to 486 | 437 to 469, and 513 to 552 | The same, and threads |
| A site's slowest 1% of acknowledgements with plain rules, ms | 16, 21 | 21, 26 | The disk: a bare fsync took 9.6 and 9.1 ms then, against 6.2 and 7.2 |
| A million keys recover, and their rule has no status for, s | 5.5 | 7.8 | [Not traced](storms-side-by-side.md#figures) |

The sites' figures are from both releases in turn on the observers' spare cores, once or twice each. Their processor time was the same within 7%.
The 36 simulated stories of rules for the whole fleet were played again with seed 201, at `72b17b1f` or the fourth run's code, and no row of theirs is worse by 1%.
Neither are the two rows for 100,000 customers, at `89b6f889` with seed 73511.

**Not measured again:** 64 rules for the whole fleet, which did not finish in 10 minutes, the jumps, the long tail of a million customers, 10,000 customers, the other kinds of rule, the leader alone, the costs of each format, edits, Prometheus, and the simulated failovers with keys or thousands of sites. The page of performance names their release.
