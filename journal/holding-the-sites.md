# Holding the sites

**The problem.** At [the target](run-at-the-target.md), a storm of 10,000 customers put a leader on slow machines behind, and it never caught up.

## Seeing it on one machine

    safezone-lab backtest --scenario S --config RULE --sites 400 --step 3s --loss 1% --coordinators-apart 70ms --timing --trace-rounds --work-factor 40

`S` is `scenarios/target.toml` for 200 s, with no steered rule, `limit = 0.05`, `storm_share = 0.8`, and the storm from 0.05 to 0.26. So 4,000 of 5,000 keys fail for 42 s, and 2,500 cross.
`RULE` is `customer-degraded` with a window of a minute. That is a fiftieth of the target's storm, and replays in 25 s.
A factor of 40 stands for all of it on two free cores of half the speed. It also makes each step 40 times as long, which overstates probes and the store's cost.

## The loops

| What a late round did | Why that made it later |
|---|---|
| It directed sites that were k ticks ahead | Each answered every directive k + 1 times |
| It gave way to a later round, up to twice | Its steps were lost. Every key that had crossed meanwhile then took a query of keys times sites times ticks |
| It asked for a key at all 800 sites, of which 160 have it | A site that lacks it cost about 300 ns, against some 500 ns on average |
| It read every tick's updates in turn | The backlog grew with time, and not with the state |
| With the 3 s deadline, it outlasted the 4.5 s for which sites keep a tick | No round ever closed, so nothing paged |
| It left no pause for releases, or sent a whole storm's at once | Firing keys stayed pushed, or the next round was late again |

## Options

| Option | Verdict |
|---|---|
| A site sends no update until its last has been read | Each round would need an acknowledgement, and sites would skip different ticks. A cut needs one tick that all have |
| A narrower window | The same, and it holds up replies too |
| **The leader names a tick, and sites stay there** | Chosen. It costs nothing until it is used, and ends the first, second, fourth and fifth loops at once |
| The same, as a field of every order | Built first. It took a bit for each rule in each order, and a release could overtake the request for the next tick. It is a request in the stream |
| Taking every tick in turn, with sites held | A round takes 3 s of round trips, so the leader would catch up at a third of real time at best |
| Asking for no past, and starting waits late | It pages late by design, and 80,000 keys would be published as UNCERTAIN first |
| Closing a storm's round ahead of its calm keys, as [waiting replies](../crates/protocol/src/monitor/provers/ledger/deferral.rs) do | Not built. It would serve a slow rule for 9 s more in each storm |
| A new leader that takes firing keys over on their floors | Not built. Each status names a cut with its sums, and a new leader has none |

## What each change gains

Seconds of 200 with no status. Each is one run on a busy machine, whose noise is about a third.

| Code | Factor 40 | Factor 70 | The storm's keys |
|---|--:|--:|---|
| `32091c4a` | 132 | 168, to the end | never fired |
| with the hold | | 163, and it recovered | |
| and answers that skip the keys which a site lacks | 63 | 125 | |
| and sites that send the ticks between if many keys wait | 57 | | fired |
| and fewer steps and surveys, `3ffa3949` | 30 | | |
| and replies that skip those keys too, `bdd71a00` | 20 | | |
| and rationed releases, `c6b9b25b` | 16 | 119 | |

The last three rows also have [the leader's own changes](leaders-cost.md). On seeds 11 and 12, which nothing was tuned on, the first and last code ran side by side at factor 40:

| Code | No status for | Keys that fired | When |
|---|--:|--:|---|
| `32091c4a` | 107 and 123 s | none of the storm's | |
| `8fe7eb73` | 48 and 34 s | 2,441 and 2,487 | on the cut at which their waits ended, about 10 s after it |

`customer-outage`, which has no `for`, ran at 100 sites with a factor of 150. The old code closed no round from the storm on. With the hold 1,400 keys paged, a median of 26 s after they crossed.

## Checking it

The simulator seldom overloads a leader, so a build that was not kept held sites at four ticks in seven. 299 seeds had no wrong or late answer.
It then also stalled every fifth held round for three judged ticks. Of 479 seeds, 91 were late, as they must be, and one by over a lease. None served a wrong status or paged falsely.

With stalls of five ticks, 21 of 200 seeds with tables were wrong. In 19 an answer or a page was late by over a lease, with no fault that the checker knew of.
In seeds 5100002065 and 5100002099 a key was served as FIRING for up to 1.9 s too long. Each has a `keep_firing_for` that began during a stall, which outlasted the 4.5 s that sites keep.

## Wrong guesses

- **Always skipping the ticks between.** A query of 2,500 waiting keys took 11 s where their updates take 7 s. The leader now counts both.
- **Any long wait for the leader is overload.** On many machines the 3 s rule then held its sites, and skipped its cheap step, because other rules made the steps long. It had gaps for 80 s after a takeover.
- **Skipping cheap steps in the prover.** The policy still took each step for a cheap one, and released keys at four sites. It now passes those steps itself.
- **A site that returns** has yet to push the waiting keys, so none was exact at the ticks that were passed, and all took a query. It is now left out of the ticks before its return.

[The bug's page](bugs/keyed-rules-fall-behind-at-the-target.md) has what is left.
