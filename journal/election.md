# The election

**The problem.** At 25d0f9c the election had grown by one special case for each failing seed. A role was an `Option` and four flags,
one deadline had seven writers, and the code was mixed with relaying. Nobody could say when a coordinator would claim.

## Designs compared

Only the last was built. The others were rejected on paper, so their delays are arithmetic from the time budget and [store.md](store.md).

| Design | From a leader's death to a claim | Why not |
|---|---|---|
| Follow etcd's own leader | etcd's election, 300 to 700 ms, but only if the member dies too | A coordinator that is paused or killed beside a healthy member needs a second detector, and so does one that is cut off from the sites. That is today's election again |
| etcd's leases | 2.4 to 4.3 s when etcd's leader dies too | Too slow |
| The store alone carries liveness | 400 ms, plus a write and a watch: about 650 ms at 70 ms apart | Ten fsyncs a second for ever. Every election in etcd looks like a dead leader. A leader that reaches only the store is never replaced, unless reach is added |
| The sites decide: claim when they answer | 400 ms, plus a round trip to the sites: 620 ms | The claim no longer overlaps the first cut. A leader cut off from its peers stays, and two replicas of three answer 503 |
| **Pre-vote, with the store as a second path** | 400 ms | |

The chosen design is Raft's pre-vote and check-quorum. [docs/protocol.md](../docs/protocol.md#failover) has its tables. What went:

- **Excusing a pause** timer by timer. The timers now run on a clock that stands still during a pause.
- **"Led last", "would duel", "is gone", the wait for a stranger, and handing sites over.** One table replaces them: the better a
  coordinator's reach, the more often it writes as the leader, and the sooner it claims as a standby.

## What it measured

| | 25d0f9c | At 9a9be91, before the leader was rebuilt |
|---|--:|--:|
| `sim --seeds 0..2000`: broken promises | 0 | 0 |
| alerts: median / p99 / worst, ms | 561 / 1,535 / 2,455 | 553 / 1,540 / 2,707 |
| recoveries: median / p99, ms | 768 / 1,756 | 779 / 1,732 |

The worst alert is 252 ms later. Random draws differ between the two, and we did not trace that run.

**The code did not shrink.** Without comments and blank lines, `coordinator/` had 468 lines and 8 constants. `election/` alone has 456 and 3, with
a table of 11 timers, and the coordinator around it has 376. The new lines measure distance, log causes, step down when unconfirmed, and keep the fleet's time.

## The seeds

Each was replayed at 25d0f9c, and its situation is a story in [takeovers.rs](../crates/lab/src/sim/tests/takeovers.rs).
The stories of the first four rows fail at that commit. Those of the last three pass there too, so they do not reproduce their seeds,
and what the table says has changed for them is not shown by a test.

| Seeds | What happened | What changed |
|---|---|---|
| 111377, 126027, 213009 | Idle links died while the leader was paused, and its kernel took the heartbeats | [Heartbeats test the standbys' links](half-open-links.md) |
| 307617, 319546 | The last coordinator that ran had lost its links, and both others were paused | The same, and a leader that loses a standby tells the sites |
| 221910 | A standby counted reports that sites had repeated as answers, and deposed a healthy leader | A lone standby needs an idle store or an appeal |
| 311297 | A second leader heard nothing. Its successor waited 1.2 s, and then gave a dead site a new 1.4 s | An unconfirmed leader steps down, and a candidacy has one deadline for a silent site |
| 106840 | After a rollback, three leaders in 4 s each waited anew for a missing site | A leader that succeeds itself keeps its list of missing sites |
| 304108 | A site woke while all three coordinators were paused, and stayed missing for 8 s | The story passes. We did not find which change cured it |
| 32448 | A site was silent while its clock caught up, and did not find its link dead | A step of the wall clock no longer silences a site |

## Wrong guesses

- **A refusal ends the candidacy.** One that brought news of the coordinator's own earlier claim also withdrew the claim that had just
  replaced it, which then landed in turn, for ever. It took 70 ms and packet loss to show.
- **Any peer that does not hear the leader agrees.** The leader does not hear itself, and so voted itself out when a partition healed.
- **A deposed leader may keep its list of missing sites.** It then counted itself as reaching all, and two coordinators swapped every 700 ms.
- **A report that wants an acknowledgement is an appeal.** So was the first report on every new link.

## What still fails

- With one standby dead, the leader cut off from the other and from all sites, and one site missing as well, a partial finding came
  about 0.1 s late. The story is kept, and marked as failing. It passes at 25d0f9c, where a lone standby that reached every site took over at once.
  Shortening the wait from 1,000 to 850 ms did not cure it.
- A store that goes backward within a read lease of a commit can let a standby that missed the commit serve the epoch before it. The
  simulator's rollback takes no time, and showed that once. A real one stops etcd for longer.
