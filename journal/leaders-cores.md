# A leader that is behind, with idle cores

**The problem.** In [the run at the target](run-at-the-target.md), a storm put a leader on slow machines behind for good, while half of its eight cores were idle. Some of its steps took 4 to 12 s.

## Where the time went

A replay of ten rules that is large enough to show this spends its time on drawing traffic. So the evidence is from `perf record -F 199` on the real leader, laid out by thread and time.
For one rule, `backtest --work-factor N --leader-cores 8` models the cores from each job's length.

| What the profiles and the code showed | Now |
|---|---|
| Each report waited in the inbox of every rule, also of those that it had nothing for. Sorting those inboxes took about a fifth of the workers' samples | A queue for each site, in which such a report takes no room. That replaces `6d7ef379` |
| By reading, those entries filled the inbox, and each new report then had the driver decode a slice. That is the likely cause of the steps of 4 to 12 s | A full inbox drops bytes, and the stream asks for them again |
| Each rule had a fixed thirteenth of a step, whatever the others used. One long frame kept seven threads waiting | Decoding and directives are shared by need. The longest frames begin first, and the other threads get as much meanwhile |
| Ten rules were dealt into eight lanes, and two of the three heaviest shared one | Up to 15 rules get a lane each |
| The driver worked alone for 27% of a storm. A third of that fed the mirrors | The mirrors are fed on all threads, by the clock |
| A cut's movers kept one thread for 20 to 30 ms. By reading, last words and a query's answers did so too | Each is cut into jobs |
| The driver slept while it waited for workers to wake | It is one of them |

None of these was timed alone. On one rule's tape, those up to `71b3fa41` gave the following, in three runs each on eight quiet cores. The rule has the 3 s deadline, a window of 20 s and half a million keys at 800 sites.

| Seconds 18 to 36 | Cores | The driver is busy for | Longest step, ms |
|---|--:|--:|--:|
| `32091c4a` | 0.97–1.08 | 0.27–0.32 | 58–79 |
| `71b3fa41` | 0.89–0.98 | 0.24–0.26 | 46–48 |

## Wrong guesses

- **Longer steps for a leader that is behind.** `71b3fa41` doubled the slices while slow rounds were late, so that less time would go to one thread. But the driver's part goes by the messages, and grew with them.
  Steps took 170 to 300 ms after a takeover, and the rule with the 3 s deadline needs a dozen for a round. Slices now follow the length of the last steps.
- **Steps of 35 ms at any price.** `b123c156` let a slice shrink to a fifth. On a host that stole up to two cores, the rest of a step took 40 ms by itself, a seventh of it for a snapshot on one thread.
  So after a takeover the driver and the workers used two cores, and slow rules had no status for 46 to 64 s. A leader that is falling behind now takes whole slices, and makes no snapshots.
- **A takeover's frames are few.** The leader was killed just after the slow rules' beat, so the mirror lacked a whole round. That was decoded outside the slices, on one thread for each rule: a step of 2.5 s, after which 20 sites were missing. It is now a job like any other.
- **A site's part of a full inbox may be as small as its share.** In the simulator, the one byte that announces a long chunk then kept the chunk out, each time that it was sent. The part is at least 4 KiB.

## Options that were not built

| Option | Why not |
|---|---|
| Rules that run on while the driver handles messages | It would use the idle cores best. But reports, orders, views, edits and the mirror all read the monitors, and the simulator would need a scheduler |
| A rule that has finished its slice goes on while others are in theirs | Outcomes would depend on the threads' timing, and its last piece would make the others wait in turn |

## What is left

**A busy leader still uses only half of its cores.** In a storm the driver and the workers took 3.5 to 4.0 of eight, and 3.5 to 3.7 before these changes.

**Sites on probation are decoded on the driver, with no bound across sites.** In the last run's first 105 s, the driver worked alone for up to 4 s at most slow beats, and no rule answered.
Only 195 of the 800 sites' updates had gone to the inboxes, so that is the likely cause. It was not profiled.

One frame, one site's catching up, and the adding up of one query are each done within a step, however long they are.
A standby that restarted under ten rules had a quarter of the 57 million statements after 80 s, at `3ffa3949`.
The driver's own part is spread thin: no function has over 1.5% of the time. Each report and each order visits every rule's stream.
