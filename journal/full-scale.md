# Full load, and 10,000 sites, on real machines

**The question.** Everything else ran on one machine, where `kill -9` spares the page cache and no packet is lost. Does it hold at
120 million records a second with 10,000 customers, over a lossy network, when the power goes? And with 10,000 sites?

**The short answer.** No value was wrong, and sites are back within 1.2 s of a power loss. But the runs missed their targets for traffic and delay,
and around failovers some alerts were late. Lost packets are behind much of it: among hundreds of answers, one is always being sent again.

All runs used [the test bed](../docs/internals/testbed.md), with TLS and fsync. Sites were in four regions, 20, 60, 120 and 200 ms from every
coordinator. "With loss" means 1% of packets each way, on every path between regions. Traffic went through tunnels that use the machines'
own cores, the kernel's congestion control was BBR, processors differed by up to a factor of two, and an fsync took under a millisecond.

## 800 sites and 10,000 customers

One run, of `f39d47f` with the changes that became `bed91a7` and `b925679`, after a rehearsal on nine machines that broke no promise.

    safezone-lab testbed plan plan --hosts … --coordinators … --observers … --scenario testbed-customers --seed 21

There were 200 machines of one core with four sites each, and three coordinators with etcd on four cores each, 30, 50 and 70 ms apart,
with loss. At that distance the beat is 0.5 s, so pushing costs 2 messages a second.

| | Calm, 117 s | 28 crossings, 403 s | Nine crossings with faults, 288 s | Hover, 58 s |
|---|--:|--:|--:|--:|
| million records acknowledged a second | 123 | 125 | 124 | 125 |
| messages for each site and second | **2.30** (target 0.20) | 2.23 | 2.87 | 2.39 |
| … in the worst 10 s | 2.72 | 2.77 | 17.6 | 3.13 |
| bytes for each site and second | 470 | 470 | 2,015 | 477 |
| cores at the mean site, and at the leader | 0.027, 0.14 | 0.028, 0.15 | 0.028, 0.12 | 0.027, 0.15 |
| UNCERTAIN | never | never | three times, one without cause | never |

The largest site held 73 MiB. The leader held 487 MiB before the faults, and one coordinator reached 1,019 MiB during them. The 28 alerts with no
fault took 511 to 1,083 ms. **The median of all 35 timed outside the hover was 795 ms**, against a target of 500. The 54 alerts for customers came at
most 12.4 s after their minute. All 781 cuts that were judged gave the oracle's value. Another 112 could not be judged, as they left out a site
whose own sums the report had not kept.

| Crossing at | What had happened | What on-call got |
|--:|---|---|
| 1153.1 | the leader's clock, and a machine of four sites', were set an hour ahead | FIRING after 622 ms |
| 1184.0 | the leader's was set 5 s back, and another machine's half an hour back | FIRING after 630 ms |
| 1213.3 | the leader's region, which held it and its etcd member, was cut off | FIRING after 955 ms |
| 1241.8 | the same for the next leader | **FIRING after 3,213 ms, which is late** |
| 1270.8 | the same for the third | FIRING after 2,137 ms |
| 1299.3 | a duplicate of a far site started near the coordinators, and the leader was killed a second later | UNCERTAIN, "two processes claim to be site-47", until 9 s after it stopped |
| 1358.2 | a site in maintenance was paused for 25 s | FIRING after 1,228 ms, with no UNCERTAIN |
| 1385.7 | five machines lost power at 1381.3, and were started 3 s later | UNCERTAIN for 2.2 s, then FIRING 0.9 s after the crossing |
| 1414.7 | the leader and etcd's leader were paused at 1415.2 | **a partial finding after 5.7 s, and FIRING after 10.7 s** |

**The checker counted 39 broken promises**: those two late alerts, and 37 alerts, most of them customers', that were UNCERTAIN without cause in the
last failover. There etcd's election took 1.1 s. The new leader then called a healthy site, 200 ms away, missing for 5 s, measured the
coordinators to be 474 ms apart, and began two more terms for that. We have not traced it. The same happened to another far site at two new
terms while the window was filling. Each time the grouped rule missed it first, and the bytes above show that a new leader's start on 10,000 customers is
large, so that is where we would look. Since this run the measured distance rises only after 30 s. The run has not been repeated.

### Calm cost as much as pushing

The leader's log shows the same two lines every 53 s: a resync "because its value has moved away from the limit", and half a second later
pushing again, "because the message budget is nearly spent". A resync's cut took about 485 ms, and the next beat is planned 300 ms after
the last. The policy saw sites without floors, took that for doubt, and could not afford another cut. The backtest suite did not show it.
Our first guess, that something was overdrawing the budget, was wrong: the 53 s are just what the two orders cost.

The policy now waits for a resync that has outlasted its beat. That is `add7b81`. In a short story of 800 sites, no resync was then followed by another a beat later, as several had
been. But that story crosses its limit every few seconds, and pushing still came back within 0.6 to 3 s. **That calm now
stays quiet at full load has not been shown.**

### Where the delay goes

The leader now logs how long each deciding cut took. These are medians over the 28 alerts with no fault, from the end of the cut's tick:

| Half of the sites have answered | Nine tenths | All 800 | Then the commit |
|--:|--:|--:|--:|
| 60 ms | 169 ms | 485 ms | 124 ms more |

So **the last tenth of the sites costs 0.3 s**. About 16 of 800 lose the order or the answer, and TCP sends it again only after a round
trip and 200 ms. The rest of their median of 784 ms, about 0.2 s, is the wait for the cut's tick and the delivery.

| Option | All have answered after | Verdict |
|---|--:|---|
| probe a site when it is 350 ms late, as before | 540 ms | |
| also probe the last 3% as soon as no answer has come for 30 ms | 415 ms | kept, for cuts that may fire an alert |
| send every order and answer on two routes | not tried | it doubles the cost of every cut |

Those two figures are from one run of 800 sites at 100 records a second, 16 cuts each: recoveries still go the old way. **In the full run
the same comparison gave only 499 against 485 ms.** There the far sites' first answers came 50 ms later, on busy cores, so the early probe
was hardly earlier than the usual one. A median of 0.5 s is out of reach here without sending everything twice.

### A restart after a power loss

After the story, all the other 195 machines lost power too, with their windows full. From the order to start until each site logged `serving`:

| | Sites | Median | Worst | Over 2 s |
|---|--:|--:|--:|--:|
| during the story | 20 | 0.56 s | 0.76 s | 0 |
| after it | 780 | 0.46 s | 1.16 s | 0 |
| before checkpoints, at `360003b` | 204 | 5.2 s | 12.7 s | most |

Only the first 20 were then checked against the oracle.

## 10,000 sites

    safezone-lab testbed plan plan … --scenario testbed-failovers --sites 10000 --rate 2 --seed 22

Each site is a process of 16 MiB, at a mean of two records a second. Within 1.5 s of each of twenty crossings the leader is killed, or paused
for 4.7 s, every other time together with etcd's leader. A coordinator held 10,033 open files, of the 20,000 allowed.

**The first run collapsed**, with no fault at all. With the coordinators 70 ms apart and loss, it had the same programs as the run above. A
burst made thousands of answers 350 ms late. Each late site was probed on three routes and answered on three, every 350 ms, which kept
them all late: the coordinators counted 37 million messages in three minutes, and all 10,000 sites were missing for up to a minute at a time.
We stopped it. Since `d488244`, at most 1,000 sites are probed in any 350 ms, which changes nothing for a smaller fleet. A profile of the
leader also found over half of its main thread renewing the policy's estimate at every step, which now rests in proportion to the fleet.

The other runs are of `709adde` with that change:

| Coordinators, and paths | Machines | Calm messages | Failovers | Alerts: median, worst | Broken promises |
|---|--:|--:|--:|--:|---|
| side by side, with loss | 12 of 8 cores | 0.330 | 20 | 1,876, **3,059** ms | 5: one late alert, two spells of needless UNCERTAIN |
| side by side, no loss | 200 of one core | 0.226 | 19 | 1,351, **4,182** ms | 5: one late alert, one late recovery, one such spell |
| 70 ms apart, with loss | 12 of 8 cores | | stopped early | over 6 s, by the logs | not judged. It stayed up until the first failover |
| 800 sites, side by side, with loss | the same 12 | 0.241 | none | 1,004, 1,820 ms | 0 |

In the second run one failover was skipped, because no coordinator would say who led. With loss, calm traffic is 37% above that of 800 sites, against
a target of 10%; we have no run of 800 without loss to set beside the second. The leader took 0.3 to 0.4 core and at most 552 MiB.

**Failovers do not all keep the 3 s at this size.** The misses without loss are not traced. The [budget](../docs/guarantees.md#the-timing-model) gives a cut one
round trip. With loss and 10,000 sites some answer is lost twice, and the median deciding cut ended 0.93 s after its tick. Twice a healthy site
passed the cut's deadline of 1.4 s and was called missing. With distant coordinators the beat of 0.5 s also brings 20,000 reports a second
whenever a rule is pushed, which is about all that a coordinator's tunnel carried. The beat should follow the time that cuts are measured to
take, as it follows the coordinators' distance. That is not built.

The calm figures are well above a heartbeat's 0.11 at both sizes. We suspect that 120 records in a window make floors break by chance,
and have not shown it.

## The first run, with two rules

One run, at `360003b`, after a rehearsal on ten machines that broke no promise.

    safezone testbed plan plan --hosts … --coordinators … --observers … --seed 7

- 200 virtual machines of one core, each with four sites and their load, sent as Arrow. The busiest site took 692,000 records a second.
- Three coordinators with etcd, and one observer, on two cores each. TLS everywhere, and the 10-minute window filled.
- Four regions, with round trips of 20, 60, 120 and 200 ms to the coordinators, and 0.5% of packets lost each way throughout.
- Traffic went through tunnels that use the machines' own cores, and processors differed by up to a factor of two. An fsync there takes
  under a millisecond.

Calm cost 0.111 messages for each site and second, and the hover 0.723. Nothing was UNCERTAIN from the first
status until the region was cut off, 14 minutes later, nor in the hover. So a heartbeat at 9 s of a 10 s lease survives that loss.

### Every alert

Seconds are from the start of the load. The hover's crossings that were shorter than 3 s are listed if they were reported.

| Crossing at | What had happened | What on-call got |
|--:|---|---|
| 780.7 | nothing | FIRING after 711 ms |
| 840.9 | at 839.9 the leader and its etcd member were frozen, with 474 of a resync's 800 orders sent and none answered; the machine was destroyed 7 s later | FIRING after 1,293 ms, from a new leader; no UNCERTAIN |
| 900.9 | the 200 sites of the furthest region were cut off from 880 to 912 | UNCERTAIN at 883.1; the partial finding 509 ms after the rest crossed; FIRING at 914.9, 2 to 3 s after the heal |
| 960.9 | a machine of four sites was paused from 944.7 to 968.7 | UNCERTAIN at 949.1; the partial finding after 788 ms; FIRING 1.4 s after it woke |
| 1021.0 | a machine of four sites lost power at 1018.3 | UNCERTAIN at 1021.1, and the partial finding at 1023.1; FIRING 1.2 s after its last site was serving |
| 1080.9 | 50 machines lost power at 1057.3; SAFE was back 1.0 s after their last site was serving, at 1075.4 | FIRING after 486 ms |
| 1131.8 to 1169.5 | the hover | FIRING after 1,115, 1,604, 989, 812 and 1,134 ms |

All 42 cuts gave the oracle's value, those after the power losses included. So the 204 sites that lost power under load lost no
acknowledged record.

### What it showed that we had missed

**A restart after a power loss takes 5 s, not 0.2.** A site reads its whole log and checks every checksum before it serves. Our
benchmark kills the process and leaves the log in the page cache. From a cold disk, with four sites and 15 minutes of log each on one
core, the 204 restarts took 1.8 to 12.7 s, with a median of 5.2. The target was 2 s. Saving the window's sums beside each segment, and checking the records
in the background, would avoid the read. That has since been built.

**So the first verdict was four broken promises.** The list of faults ended each power loss when the restart was ordered, and allowed
2 s more. The checker then rightly objected to an UNCERTAIN that went on after that. The sites' own logs showed that they were not up yet. With each
machine's fault ending when its last site logged `serving`, the same records break no promise, over 9,448 judged ticks where there had been 9,850. Nothing was run again, and the correction was
[reviewed](independent-check.md).

**Alerts near a wobbling limit are slower than the backtest's 0.2 s.** The two undisturbed crossings took 0.5 and 0.7 s. This story stays within 1% of its limit for six minutes, where trends are poor, and a cut waits for the slowest of 800 sites, some of which lose a packet. The later run
[measured it](#where-the-delay-goes).
