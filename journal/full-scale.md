# Kestrel's full load on 204 machines

**The question.** Everything else ran on one machine, where `kill -9` spares the page cache, no packet is lost, and 800 sites share
200 records a second each. Does it hold at 120 million records a second, over a lossy network, when the power goes?

## The run

One run, at `360003b`, after a rehearsal on ten machines that broke no promise.

    safezone testbed plan plan --hosts … --coordinators … --observers … --seed 7

- 200 virtual machines of one core, each with four sites and their load, sent as Arrow. The busiest site took 692,000 records a second.
- Three coordinators with etcd, and one observer, on two cores each. TLS everywhere, and the 10-minute window filled.
- Four regions, with round trips of 20, 60, 120 and 200 ms to the coordinators, and 0.5% of packets lost each way throughout.
- Traffic went through tunnels that use the machines' own cores, and processors differed by up to a factor of two. An fsync there takes
  under a millisecond.

The [traffic and costs](../docs/performance.md#the-full-load-on-204-machines) have their own page. Nothing was UNCERTAIN from the first
status until the region was cut off, 14 minutes later, nor in the hover. So a heartbeat at 9 s of a 10 s lease survives that loss.

## Every alert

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

## What it showed that we had missed

**A restart after a power loss takes 5 s, not 0.2.** A site reads its whole log and checks every checksum before it serves. Our
benchmark kills the process and leaves the log in the page cache. From a cold disk, with four sites and 15 minutes of log each on one
core, the 204 restarts took 1.8 to 12.7 s, with a median of 5.2. The target was 2 s. Saving the window's sums beside each segment, and checking the records
in the background, would avoid the read. That is not built.

**So the first verdict was four broken promises.** The list of faults ended each power loss when the restart was ordered, and allowed
2 s more. The checker then rightly objected to an UNCERTAIN that went on after that. The sites' own logs showed that they were not up yet. With each
machine's fault ending when its last site logged `serving`, the same records break no promise, over 9,448 judged ticks where there had been 9,850. Nothing was run again, and the correction was
[reviewed](independent-check.md).

**Alerts near a wobbling limit are slower than the backtest's 0.2 s.** The two undisturbed crossings took 0.5 and 0.7 s. This story stays within 1% of its limit for six minutes, where trends are poor, and a cut waits for the slowest of 800 sites, some of which lose a packet. We have not measured
which matters more.
