# The election

**The problem.** At 25d0f9c the election had grown by one special case for each failing seed. A role was an `Option` and four flags,
one deadline had seven writers, and the code was mixed with relaying. Nobody could say when a coordinator would claim.

The page is in the order of events. [Only a majority leads](#only-a-majority-leads) describes the election as it is now, and replaces much of what comes before it.

## Designs compared

Only the last was built. The others were rejected on paper, so their delays are arithmetic from the time budget and [store.md](store.md).

| Design | From a leader's death to a claim | Why not |
|---|---|---|
| Follow etcd's own leader | etcd's election, 300 to 700 ms, but only if the member dies too | A coordinator that is paused or killed beside a healthy member needs a second detector, and so does one that is cut off from the sites. That is today's election again |
| etcd's leases | 2.4 to 4.3 s when etcd's leader dies too | Too slow |
| The store alone carries liveness | 400 ms, plus a write and a watch: about 650 ms at 70 ms apart | Ten fsyncs a second for ever. Every election in etcd looks like a dead leader. A leader that reaches only the store is never replaced, unless reach is added |
| The sites decide: claim when they answer | 400 ms, plus a round trip to the sites: 620 ms | The claim no longer overlaps the first cut. A leader cut off from its peers stays, and two replicas of three answer 503 |
| **Pre-vote, with the store as a second path** | 400 ms | |

The chosen design is Raft's pre-vote and check-quorum. [docs/internals/protocol.md](../docs/internals/protocol.md#failover) has its tables. What went:

- **Excusing a pause** timer by timer. The timers now run on a clock that stands still during a pause.
- **"Led last", "would duel", "is gone", the wait for a stranger, and handing sites over.** One table replaces them: the better a
  coordinator's reach, the more often it writes as the leader, and the sooner it claims as a standby.

## What it measured

| | 25d0f9c | At 9a9be91, before the leader was rebuilt |
|---|--:|--:|
| `sim --seeds 0..2000`: broken promises | 0 | 0 |
| alerts: median / p99 / worst, ms | 561 / 1,535 / 2,455 | 553 / 1,540 / 2,707 |
| recoveries: median / p99, ms | 768 / 1,756 | 779 / 1,732 |

The worst alert of those seeds under the rebuilt leader is seed 1034's: 2,433 ms at 25d0f9c, and 2,609 or 2,714 ms since, as the random draws
fall. The leader has lost the store, and its successor has no direct way to a site. From the commit to the claim takes 0.62 s in both. The old
leader had cut two ticks before the beat, and the new one waits for a beat that is so near, so the difference is the policy's.

`bench failover --sites 16 --duration 200s`, eight seeds of each build side by side, on 32 cores at a load of about 100:

| 160 failovers each | Mean | Median | p90 | Worst | Broken promises |
|---|--:|--:|--:|--:|--:|
| 25d0f9c | 770 ms | 773 ms | 1,255 ms | 1,791 ms | 0 |
| ebaa08e | 811 ms | 778 ms | 1,420 ms | 2,015 ms | 0 |

The median is level and **the tail is about 0.2 s later**. One earlier pair of 50 failovers gave medians of 517 and 820 ms, and worsts of 1,419
and 1,577 ms. A run keeps one phase between beats and crossings, so single runs differ much. In that pair the old leader mostly alerted between
beats when the next beat was far off, and the new one did not. We did not find out why.

**The code did not shrink.** Without comments and blank lines, `coordinator/` had 468 lines and 8 constants. `election/` alone has 456 and 3, with
a table of 11 timers, and the coordinator around it has 376. The new lines measure distance, log causes, step down when unconfirmed, and keep the fleet's time.

## The seeds

Each was replayed at 25d0f9c, and its situation is a story in [takeovers.rs](../crates/lab/src/sim/tests/takeovers.rs).
Each story fails at that commit. The first stories for the last three rows passed there too, because we had misread the seeds, and were written again.

| Seeds | What happened | What changed |
|---|---|---|
| 111377, 126027, 213009 | Idle links died while the leader was paused, and its kernel took the heartbeats | [Heartbeats test the standbys' links](half-open-links.md) |
| 307617, 319546 | The last coordinator that ran had lost its links, and both others were paused | The same, and a leader that loses a standby tells the sites |
| 221910 | A standby counted reports that sites had repeated as answers, and deposed a healthy leader | A lone standby needs an idle store or an appeal |
| 311297 | A second leader heard nothing. Its successor waited 1.2 s, and then gave a dead site a new 1.4 s | An unconfirmed leader steps down, and a candidacy has one deadline for a silent site |
| 106840 | After a rollback, three leaders in 4 s each waited anew for a missing site | A leader that succeeds itself keeps its list of missing sites |
| 304108 | A standby woke, took over, and believed the heartbeats that had queued up, which called a site missing that was long since back | A list of missing sites must be recent by the wall clock too. The fault had survived the rewrite |
| 32448 | A site was silent while its clock caught up, and did not find its link dead | A step of the wall clock no longer silences a site |

## Wrong guesses

- **A refusal ends the candidacy.** One that brought news of the coordinator's own earlier claim also withdrew the claim that had just
  replaced it, which then landed in turn, for ever. It took 70 ms and packet loss to show.
- **Any peer that does not hear the leader agrees.** The leader does not hear itself, and so voted itself out when a partition healed.
- **A deposed leader may keep its list of missing sites.** It then counted itself as reaching all, and two coordinators swapped every 700 ms.
- **A report that wants an acknowledgement is an appeal.** So was the first report on every new link.

## Rules that were missing

Each has a story in the same file.

| Seeds | What happened | The rule |
|---|---|---|
| 826, 2001355, and a leader that reached no site | Each leader in a row waited 1.4 s for the same silent site. We had first blamed the wait before the claim, and shortening that cured nothing | The store says which sites were silent, and the next leader waits 0.7 s for those |
| 76 | A candidate that had been cut off used up the wait, and called a site missing as soon as it led | Every site gets 0.7 s after the claim |
| 1082 | A standby that heard nobody deposed a healthy leader, only to call every site missing | It never claims |
| 3010130 and about a dozen more | A site lost power just before a failover, and its probation began again | A process with the whole log serves its probation at the standbys too |
| none: seen on real processes | An overloaded machine looked distant, which cost an election | The distance rises only after 30 s |
| 410 | The store forgot a commit that a standby had missed, and the standby served the epoch before it | Below |

**A store that forgets at once.** To such a standby a forgotten commit looks just like one that was never made, so something besides the
store's content must tell it. We compared three ways on paper:

- *Assume that etcd is down for longer than a read lease.* Nothing enforces that.
- *Have the standbys give up their leases before a change is served*, as Gray and Cheriton's leases do. It needs nothing of the store, but adds
  a round trip to every alert, and up to 600 ms when a standby has just died.
- **Notice the election.** etcd loses a commit only across one, and each answer carries the Raft term. A replica then wants a lease from
  after it. That costs no message, and by the timers it delays a poll by up to about 200 ms after each election. Streams and pages do not wait.

The simulator's store now counts its elections for this. A member that restarts on an old disk, comes to the same Raft term, and answers before
its watch is seen to break would still go unnoticed.

## Four more patches

These came next, each for one class of seeds. All four went with the change below.

| Patch | Why |
|---|---|
| Sites' appeals were dropped, **and then restored** | A standby that heard no peer took a site's repeated report for an appeal, and deposed a healthy leader (seed 3051917). But without appeals, a leader that reached only the store served SAFE while the last standby heard the crossing |
| A leader that hears nobody blames no site | One that was cut off for a second called every site missing, since their answers waited for TCP's next retry |
| A site that has restarted counts as reached | A standby whose sites had all just restarted took itself to be cut off, and nobody led |
| A candidate whose claim is refused stays a candidate | The write that came first could be a dead leader's last, and starting again cost a round trip to the sites |

## Only a majority leads

**The problem.** A coordinator could lead without a majority, so that the last one alive could still serve. That took signs of life in the store, claims that held
only if the store was idle, four classes of reach with their timers, appeals, and witnesses. Fifteen saved plans about elections, clocks and epochs still failed.

| Option | |
|---|---|
| Go on patching | Each of the four patches above was a case of a coordinator guessing whether it or the leader was cut off |
| Drop only the appeals | Tried, and taken back: see above |
| **Lead only with a majority** | With most coordinators down, clients get 503 even if etcd has a quorum. Each coordinator runs beside a member of etcd, so a lost machine or region takes both anyway |

Two coordinators then survive no loss. They are allowed, since the count is a public flag, and warn when they start.

[The rules that are left](../docs/internals/protocol.md#failover) need one fact of each peer: when it was last in touch both ways. A leader whose heartbeat has stopped votes
for its own replacement, which keeps the one useful thing that the idle store gave. A transition that cannot happen panics.

| `sim --seeds 46000000..46006000` | f6a0d66 | With only this change |
|---|--:|--:|
| Seeds with a wrong answer | 0 | 0 |
| Seeds that were late without loss | 5 | 4 |
| Seeds with a late change under loss | 5 | 2 |
| Alerts: median / p99 / worst, ms | 560 / 1,581 / 2,799 | 563 / 1,603 / 2,667 |
| Time for which lateness was excused for want of coordinators | 0.9% | **2.2%** |
| Lines in `election/` | 635 | about 460 |
| Timers | 13 | 2 |

So few seeds cannot show a gain, and the time that is excused is the price. The gain is in the saved plans: twelve of the fifteen now pass under 300 timings, some of them only
because nothing is owed without a majority. After the rules below, 16,000 fresh seeds (46200000..) gave no wrong answer and 7 late ones, and 8,000 with `--policy none` (46300000..) gave no wrong answer.

### Epochs after a store is emptied

Five plans had an epoch go backward: the store had forgotten, the clock was wrong, and the new leader had heard nobody who knew better. The checker was given no excuse for epochs.

- **A term is served only once a majority knows of it.** The next candidate needs a majority too, and so hears of it. The round trip overlaps the first commit.
- **No term is served that was chosen on a guessed time**, and such a term is one more than the last, so a clock that is years ahead leaves no trace.

So a lone coordinator that starts and hears no site now answers 503, where it said UNCERTAIN, and pages nobody: only the watchdog tells. The guarantees already allowed that, but
the checker did not, so **this is a new excuse for lateness**. It still leads, or nobody could add a site to a fleet whose sites are all gone. Serving on the wall clock if that is later than the store's time
was rejected on paper: the store may have forgotten a later time too. An epoch can still go backward if the store forgets, most coordinators restart, and no site that is heard knew a term which was ahead of the clock.

### Rules that the sweeps then showed to be missing

| Seeds | What happened | The rule |
|---|---|---|
| 90121298, 47008686 | A lone coordinator heard one site, which disagreed with its clock, and so served nothing | It goes by that site's time within bounds, and sets nobody's clock by it |
| 46109287 | Three sound clocks were 100 ms apart, and no majority ever agreed | The same, for a time in their midst |
| 48232821 | A lone coordinator restarted 2.4 s behind, and its only site, which had restarted too, followed it | A site's kept time counts, if its wall clock agrees |
| 46109973 | The store forgot an alert, the calm leader did not write for 9 s, and then every coordinator restarted | The leader reads the store's head each second |
| 50003263, 50026022, 50032305 | After a rollback the old leader restarted, and led at once on the old content, though a standby still held the alerts | Pings carry the last epoch, and whoever is behind lets the other stand first. This one was made likelier by the majority, whose return starts a race |
| none: seen on real processes | A stream stayed for 2.3 s on a leader that was cut off | It ends 0.3 s after the replica has lost its lease and the majority |

### Wrong guesses

- **That a round of pings at the start costs nothing.** The first leader came 100 ms after the sites' links, which cost five messages a site and a row of the suite. A peer that is found is now answered at once.
- **That the only site which is heard can simply settle the time.** After a lone coordinator's power loss the honest sites take up to 9 s to dial, and a liar takes none.
- **That a standby which rejoins is the occasion to check the store.** That mended the shrunk plan of 46109973, and not the seed.
- **That the new excuse touched only lateness.** A review found that it also passed an early page within 3 s of a lost majority.

## What still fails

| Plan | What happens |
|---|---|
| 90101906 | A lone coordinator that lost power and starts on a wrong clock first hears a site after 1.7 s, and then gives a paused site 1.4 s to answer. UNCERTAIN is up to 0.2 s late |
| 5418145 | The store forgets a claim, and so takes the old leader's commit of a site's maintenance. The new leader's copy never holds it. It fails under about one timing in 100 |

A peer counts for 400 ms after it last spoke, so by the timers coordinators that are about 300 ms further apart than `coordinators_apart` says can no longer elect. A story shows that 200 ms under the default setting works.
