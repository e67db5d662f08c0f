# Messages under ten rules, and a step that has nothing to do

At [the target](where-the-time-goes.md) a site exchanged 5.5 messages a second, where one for each beat is the least. The leader's one thread was 59% busy when calm.

## What the messages are

`b9c2be70` counts each kind in the backtest, and has a switch for each option below. The runs have the target's rules, 100 sites, 15,000 customers, 1% loss, coordinators 70 ms apart,
and a leader whose work takes 20 times as long as here, on eight cores. Each is a single run of 40 s after a start of 15 s. Sites take no time in the backtest, so it has fewer probes than real machines.

| For each site and second | Reports at beats | Orders and their answers | Probes, copies and answers | All |
|---|--:|--:|--:|--:|
| Before | 0.98 | 0.67 | 0.25 | 1.93 |
| Long steps draw no probe, and a crowd is probed on one route | 0.98 | 0.72 | 0.06 | 1.78 |
| The same, with the nine slow rules on nine beats | 0.98 | 1.68 | 0.11 | 2.79 |

The first two changes were measured only together, and the run before already had the cheaper steps that are described below.

**A trap.** `scenarios/target.toml` has `judge_one_in = 200`, so its backtest plays one customer in 200. Our first runs, "with 150,000 customers", had 750.

## Slow rules on different beats: tried, and not kept

The idea was to spare the leader and the sites the burst of nine rounds at one tick. But rules that take their steps together share their orders: 0.92 requests for each site and second went in 0.36 orders.
Apart, each rule pays for its own, and the fleet sent 57% more. With 750 customers it was 11 to 21% more, and on three beats 17%.

It did shorten the slow rounds, for one rule from 2.2 to 0.6 s at the median. The quick rule's went only from 0.5 to 0.4 s. The trial also broke 12 promises, which were not traced.
And it would need much more than the trial had: sites are upgraded after the coordinators, and an earlier one seals a slow rule's groups only at the common tick. The checker and every stored wait count on that tick too.

What the backtest cannot show is the sites' own burst, which has 93% of the slowest acknowledgements. That is still there. A site could check its quick rule and report before it turns to the slow ones, with no change of any tick.

**One order in a beat** was tried in a narrow form, in `64139844`. Rules wait for each other for 0.5 s a step, and on a busy leader that runs out. Those that are ahead then took their steps for most sites together, once in a beat.
With 60 sites, 8,000 customers and a factor of 50, two seeds gave 2.00 and 2.07 messages against 1.95 and 2.08 without it. So it is not in the product. That leader was seldom behind, and one at the target may gain more.

## Probes

| Option | Outcome |
|---|---|
| Every first probe on one route | Not built. A heartbeat leaves 0.9 s of the lease, which has no room for a second probe. And a few late sites are cheap to ask on every route |
| **One route first, if over 32 sites are late at once** | Built. So many are more likely slow than cut off. A site that leaves that probe unanswered is asked on every route 350 ms later, well within its 1.4 s |

Every route is still taken at once in a term's first 3 s, for a cut that may fire an alert, and where the lease is near its end. A fleet of up to 32 sites is seldom a crowd, so the saved plans of partitions say little about the new case.
So we played 13 plans of 80 sites that all speak in each beat, with 1% loss. The leader is cut off from every site for 12 s, at 13 phases of the beat, and a key crosses 0.1 s later. All kept their promises. They are not among the saved plans.

## Steps

A profile of `b222729a` with 4,000 sites had the driver 73% busy. A third of all its time went into going through every stream of every rule: to see which sites had come or gone (14%), which had statements to enter (10%), and which lacked ids (8%).

A stream that is at rest stays so until something changes it. So `Feeds` marks a stream whenever it is borrowed for writing, and a step goes only through those that are marked. No caller can forget to mark one.
The list of present sites is compared as a whole. A standby that was level at the last scan is fed only the streams that have grown.

**What is left.** The check of leases still goes through all sites every 30 ms, and the read lease every 100 ms. While a round waits for replies, each step still seats the panel anew.
When most streams are marked, each is looked up in a tree, which was a fifth of a test build's time in a cold start of 8,000 sites. A vector would mend that. Statements are still decoded within the step, by the workers, and nothing was moved off the driver.

## On real processes

`b222729a` and `209cc6ee` ran alternately, three times each, on an otherwise idle machine with 32 cores. All runs have the target's rules, with the windows cut to 20 s or less.
The later commit holds many other changes too, so no difference below belongs to one change. Every run is listed.

| | `b222729a` | `209cc6ee` |
|---|--:|--:|
| 8,000 stand-in sites and 10 customers: the coordinator's cores | 0.81, 0.88, 0.93 | 0.59, 0.61, 0.68 |
| … its memory, in MiB | 1,781, 1,677, 1,771 | 1,892, 1,891, 1,887 |
| 800 real sites, 30,000 customers, distant coordinators and 1% loss, calm for 27 s: the leader's cores | 0.64, 0.66, 0.62 | 0.57, 0.61, 0.59 |
| … messages for each site and second | 2.00, 1.96, 1.96 | **2.11, 2.04, 2.12** |
| … bytes | 287, 283, 284 | 290, 288, 291 |

The first two rows come from each commit's own `bench-leader`, and only the later one has stand-ins that keep keys and polls every rule. The time of a single step was not measured. No answer was judged in the runs of 800 sites.

**Messages rose by 8% at the median, where the backtest had them fall by 8%.** The cause was not traced, and we know of nothing that it bought. This leader is far less busy than the backtest's, so it may have had few probes to save.
[The kinds of message in this run](asking-ahead.md) have since been counted, and the rise may have been chance.

**4,000 sites do not keep their promises yet.** These are three runs of `bench-leader --sites 4000 --coordinators 3 --rate 300 --duration 45s` at `209cc6ee`, with 100,000 customers. The leader and etcd's are killed as the fleet's rule crosses.

| | First | Second | Third |
|---|--:|--:|--:|
| The alert's delay, in s | 1.6 | 1.4 | 1.7 |
| The longest silence of any rule, in s | 5.0 | 3.9 | 4.6 |
| The most healthy sites called missing | 33 | 2 | 0 |
| Changes to UNCERTAIN | 298 | 299 | 0 |
| The stand-ins' own worst lateness, in s | 1.6 | 1.5 | 1.3 |

The first two fail the benchmark's own check. In just those, the stand-ins were later than the 1.4 s that a site has to answer, so the fault may be theirs. That was not established.
In every run the longest silences are those of `error-rate` and `customer-degraded`, at about twice most other rules'.
