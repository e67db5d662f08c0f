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

## Only a majority leads

**The problem.** A coordinator could lead without a majority, so that the last one alive could still serve. That took signs of life in the store, claims that held
only if the store was idle, four classes of reach with two timers each, appeals by sites, and witnesses. Most of the election's failing seeds were in those.
