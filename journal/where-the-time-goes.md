# Where the time goes at the target

[The third run](where-the-time-goes-after-the-mends.md) has the latest table, and [the later runs](every-site-restarts.md) the latest figures. This entry has the first two.

**The question.** With a million customers under ten rules at 800 sites, what does each phase wait for, and which sites finish last?
And do [statuses that outlast a takeover](statuses-across-terms.md), which had run with no more than 48 sites, keep every rule answered there?

One machine of 32 cores holds about 100 such sites with their load, and a leader's work grows with sites times keys. So it took the 164 hosts of [the earlier runs](run-at-the-target.md):
125 million records a second, sites 20 to 200 ms from coordinators of eight cores, 1% loss, and eight sites away. The leader was killed, paused for 8 s, and killed again, 80 s apart.

    safezone-lab testbed plan plan --hosts … --sites 800 --scenario target --coordinators-apart 70ms --seed 8301
    scripts/where-the-time-goes.py collected/ --start … cold=0..60 calm=360..450 crossings=450..540 storm=552..660 kill=671..700 pause=751..781 kill2=831..861

## The table

It is of the second run: `0e3d5a9a` with the mends [below](#what-the-first-run-showed). **The checker found no wrong answer, and 34 late ones.** It judged 470 incidents and 1,673 cuts, and could not judge 347 cuts, as it cannot one that leaves out a healthy site.
Times are in seconds, from the tick or the fault. A *quick* round is one of the keyed rule with the 3 s deadline, and a *slow* one is of the nine with a `for`.

| Phase | Took: median, worst | Limit | Half, 90%, last of the sites | Rounds waited for: leader, updates, replies, other | Leader's host: computing, kernel, stolen, idle | Why the last were last |
|---|--:|--:|--:|--:|--:|---|
| Cold start, a slow round | 5.3, 11.5 | 0.54 | 0.30, 0.38, 1.14 | 66, 10, 21, 3% | 26, 14, 9, 51% | 37 of 52 were 200 ms away |
| Calm, a quick round | 0.96, 2.0 | 0.34 | 0.12, 0.16, 0.22 | 3, 51, 29, 17% | 22, 9, 8, 61% | Too few to tell |
| Calm, a slow round | 3.7, 9.2 | 0.54 | 0.40, 0.57, 1.07 | 51, 8, 27, 14% | the same | Of 152, 64 were 200 ms away, and 36 on one host that was 19% idle |
| A calm crossing, the plain rule's cut | 0.56, 0.67 | 0.10 | 0.07, 0.15, 0.56 | the sites alone | 22, 9, 5, 64% | A tail of 0.4 s, which is about what TCP takes to repeat a packet |
| Storm of 10,000, a quick round | 1.2, 2.9 | 0.34 | 0.39, 0.39, 0.43 | 17, 29, 23, 31% | 34, 10, 2, 54% | The round before had not ended |
| Storm, a slow round | 5.3, 8.5 | 0.67 | 0.43, 0.64, 1.15 | 71, 6, 22, 1% | the same | Of 102, 34 were 200 ms away, and 29 on that host |
| First kill: no answer for the plain, quick and slow rules | 2.2, **8.3**, 1.9 to **7.4** | 0.77 | 1.46, 1.46, 1.87 | 50, 10, 16, 24% | 39, 15, 13, 32% | The leader's first steps took 0.3 s each, so its orders left late |
| Pause: the same | under 1.8, 2.4, up to 2.0 | 0.77 | 0.91, 1.25, 1.49 | 65, 10, 24, 1% | 35, 12, 7, 45% | The leader's first steps again, and then a tail of 0.2 s |
| Second kill: the same | 2.5, **3.5**, **4.6 to 7.4** | 0.77 | 90% by 1.14, last never | 61, 10, 27, 2% | 41, 13, 2, 44% | Five more sites were left out after 2.3 s. The one that was traced was on a host with no idle time |
| A batch's acknowledgement, ms | 13.2; slowest 1% over **131** | 1.4 | 13, 39, 131 for 99% | 3.2 ms of disk, and up to 8 of computing | Sites' hosts: 36, 9, 2, 51%, and 2% on disk | 93% of the slowest 1% fall in the 2 s of every 9 in which sites check the slow rules |

The 77 judged alerts with no `for` reached clients after a median of 2.5 s, 90% after 3.4 s and the last after 4.0 s. A commit to etcd took 0.08 s, and the slowest 1% 0.2 s. The leader's host spent under 0.5% on its disk.

**The limits** assume no loss. The farthest site is 0.1 s away, and a commit is 0.035 s: a round trip to the nearest standby, and a sync.

- A plain cut is asked for ahead of its tick, so it takes one way. A quick round takes one way, one round trip to ask every site, and a commit.
- A slow round also enters about 16 million statements, or 26 million in the storm. Both are estimates from the profile. At one cache miss of 0.1 µs each, on eight cores, that adds 0.2 and 0.33 s.
- A takeover takes the election's timeout of 0.5 s, a commit for the claim, a round trip to the sites, and a commit.
- A bare write and sync of 100 kB took 1.4 ms on the median host.

**How it was measured.** Coordinators logged each step, with what each round waited for, and every host sampled its processors each second. The splits cover the whole phase, and not only the time up to the 90%.
"Kernel" includes all sending, and the hosts' tunnels add 0.2 cores at the leader. "Other" is the round before, and waits that the policy chooses. Takeovers give the waits of slow rounds.
The sites' times are medians over rounds, for their updates as the leader took them in. The last site is known only for a round in which one was left. Clients polled twice a second, and saw no gap under 1.8 s. The logs show some of up to 1.0 s when calm.

## What the first run showed

It had the same seed, at `e2c6d3e2`, and **collapsed**: 229 broken promises, 29 of them wrong. After the pause, slow rules had no answer for the remaining 148 s, and up to 682 healthy sites were called missing.
Twelve of the wrong ones were such silences. The other 17 were pages that were held for healthy sites, ended early, or never came, all after the first kill. They were not traced one by one.

| Cause | Mend |
|---|---|
| A new leader's first steps took up to 0.8 s, and its heartbeats were sent for it only after its first own one. It was deposed by a standby with a quarter of a mirror | They are sent for it from the claim on, and the claim's reply takes no long step. The first has no test |
| Those steps used up the time that sites had to answer | A step's time beyond 0.1 s is added to first leases and to deadlines |
| A site whose update was slow to come was called late while that waited to be read. Each missing site then cost 0.08 s of a core for its last words, which made more of them late | It is excused from the moment that its update waits. This is not enough: see 7 below |
| A key that was back as its wait ended limited its whole rule's validity, and a slow rule that lapsed ended the read lease of all rules | Such a key is judged ahead of its round, and a slow rule leaves the lease 0.3 s early |
| A commit's read lease ran from before the commit, and could end before the next | It runs from when the commit is stored |
| Nine slow rules were read side by side, so all came to their round trips together, with the workers idle | They are read in the order of their deadlines |
| A new leader unpacked a stored cut for each run of changes, under a lock | Once for each cut |

**The two runs do not measure these mends.** The second's coordinators happened to be about twice as fast: a fixed loop took 171 to 260 ms there, and 447 ms at the first run's leader. The first run's machines may still collapse.

One guess was wrong: whole slices for a leader that is behind did not make it use more cores.

## What stands in the way

Every phase is more than twice its limit. The sites have sent everything after 1.1 s, and then wait for the leader, which is half idle.

1. **The slow rounds come in one burst, and the leader works through it on half of its cores.** They wait for the leader for 51 to 71% of their time, while its host is over 50% idle. In the first run the burst's profile was 45% side by side, 30% on the driver alone, and 22% waiting for a step's last job.
   Decoding takes 0.53 cores when calm and the book 0.27, of 2.0. The same burst makes the sites' slow acknowledgements.
2. **The driver is one thread.** It is busy for 59% of the time when calm, and 96% after the first kill, a third of that on messages. Sites exchange 5.5 messages a second when calm.
3. **A handed-over status is fragile.** It is dropped once the new leader's own round has closed, and is not served again if that is reopened. That seems to be what ended it a second after it began, at the first kill. At the second, the missing sites meant that it was never served. After the pause it held.
4. **The quick rule has no slack.** A round with two steps takes over 1 s under loss, and then the next is late. Thirty of the 34 late answers came as the storm began and ended, by up to 0.9 s.
   When it lapses, every rule loses the read lease for a step or two. With eight sites away, keys that have recovered stay pushed for two minutes, and that rule went from 5,000 pushed keys to 17,000.
5. **A new leader stores its alerts again**, which was 36,000 changes within 3 s of the pause.
6. **A standby that restarts needs minutes to fill its mirror**, at about 250,000 statements a second in the first run. A takeover by it in that time is a cold start.
7. **A leader with long steps still calls healthy sites missing.** `a_site_whose_update_was_slow_to_come_is_not_missing_while_that_waits_to_be_read` passes with and without the mend above, so it does not guard that.
   It fails with and without it if bulk takes 1 s instead of 0.6, or if its rules have no `for`. Neither was traced. In the first, the order that gives the site room leaves a step late, and that time seems to count against the site.

## How to split the work

These touch different files, and each has a measure that needs no more than one machine. The first has the most to gain, and the others should be measured again after it.

| Part | Where | Measure |
|---|---|---|
| Give the slow rules different beats (1) | `timing.rs`, `ledger/lockstep.rs`, the site's schedule | The leader's share of a slow round's waits, and the slowest 1% of acknowledgements |
| Steps that are driven by events, fewer probes, and messages decoded off the driver (2) | `leader/step.rs`, `leader/orders.rs`, `coordinator/src/driver.rs` | An idle step at 8,000 sites, and messages for each site |
| Hold a statement once, and decode a frame in parts (1, 6) | `wire/ledger`, `ledger/book`, the mirror | Time and bytes for a statement. The leader has 11.9 GiB for 59 million |
| A storm in columns, and restating by reference (5) | The survey, `publish`, `crates/store` | A million keys at four sites |
| A validity for each rule in the view, a handover that outlasts a reopened round, and earlier releases (3, 4) | `leader/view.rs`, `leader/handover.rs`, `policy/ledger` | The longest gap in a takeover. It needs the model check |

One more person should own the runs, and ask for coordinators of the slower kind. A run takes about 20 minutes and 120 core-hours, and its report 3 minutes on 32 cores.

## The next question

Since that run, each rule has its own end in the read lease, a handover is kept, steps look only at streams that changed, a crowd is probed on one route, and updates and snapshots come in parts.
Each was measured with at most 100 real sites. Do they close the gaps of a takeover at the target, and does a leader's power loss or a rolling restart of sites break a promise there? It takes the same 164 hosts.
[The third run](where-the-time-goes-after-the-mends.md) answers that.
