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

## Steps

A profile of `b222729a` with 4,000 sites had the driver 73% busy. A third of all its time went into going through every stream of every rule: to see which sites had come or gone (14%), which had statements to enter (10%), and which lacked ids (8%).

A stream that is at rest stays so until something changes it. So `Feeds` marks a stream whenever it is borrowed for writing, and a step goes only through those that are marked. No caller can forget to mark one.
The list of present sites is compared as a whole. A standby that was level at the last scan is fed only the streams that have grown.

**What is left.** The check of leases still goes through all sites every 30 ms, and the read lease every 100 ms. While a round waits for replies, each step still seats the panel anew.
When most streams are marked, each is looked up in a tree, which was a fifth of a test build's time in a cold start of 8,000 sites. A vector would mend that. Statements are still decoded within the step, by the workers, and nothing was moved off the driver.
