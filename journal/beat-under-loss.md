# A beat of 1 s at 70 ms, and what lost packets cost

## The problem

With coordinators 70 ms apart, a rule that hovers cost over 2 messages for each site and second: three times what it does in one building. The beat was 0.5 s, since the budget for a beat of 1 s came to 3,105 ms.
280 ms of that were for one lost packet, on top of the worst phase, the worst moment and etcd's longest election.

## The options

| Option | Outcome |
|---|---|
| Take the lost packet out of the budget | Chosen. Under loss the promise is for 99% of changes anyway, and at 800 sites every cut loses some packets, so one was no bound. The worst case without loss is 2,825 ms |
| Check floors every 0.5 s, and push every second | Not built. A pushed rule needs no order, which frees 200 ms. But a rule's judged ticks would depend on its method, and floors would stay dear |
| Commit the first change together with the claim | Not built. It would free 140 ms, and change the one transaction that safety rests on |

`safezone-lab bench-failovers --at-the-commit --runs 24` strikes at that worst moment, at 800 sites with 1% loss. With the beat of 1 s the median alert took 1,926 ms and the worst 2,255.
Its crossings are sudden, so sites raise alarms and do not wait for the beat. One that nobody foresees can take 0.9 s more.

## What loss adds

    safezone-lab backtest --scenario hover --duration 10m --coordinators 3 --coordinators-apart 70ms --loss 1%

| | Messages | Median alert |
|---|--:|--:|
| The beat of 1 s alone | 1.204 | 0.94 s |
| + no early question unless the newest sums are across | 1.194 | 1.04 s |
| + the first question through one standby, and not both | 1.150 | 1.01 s |

The last was not kept: in 24 failovers the worst alert rose from 2,255 to 2,775 ms, and a heartbeat has no time for a second question.

**Wrong guess: that the questions came from haste.** Nearly all came after the usual 350 ms, just before TCP would have delivered. Many were for reports that were not lost at all.
Every site tested the same standby at the same beat, so 800 reports queued on one lossy link between coordinators. Pushed sums now get 550 ms, and each site has a phase of its own for its tests.
With both it is **1.026** messages, with a median alert of 1.05 s, against 1.025 with no loss at all. The two were not measured apart, and that build also had other changes to the policy.
