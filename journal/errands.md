# Slow rules run beside the leader's steps

## The problem

A step of the leader did a slice of every keyed rule's work and waited for all of it. Leases, plain rules and the rule with the 3 s deadline waited with it, a dozen times in each round.
The outside review's benchmark of the leader showed that as 14 s with no status for the quick rule after all sites had paused, while the slow rules had time to spare.

## Options

| Option | Outcome |
|---|---|
| Priorities within the step | The review tried it. Short slices spend their time on each step's fixed part, and slow rules had no status for 218 s |
| Lend only the decoding and the book, and keep the rest of each monitor in the step | Not built. Judging, last words and publishing were as large, and each would need a front of its own |
| A second leader for slow rules, with orders of its own | Not built. A site ends any stream that an order leaves out, so it would change the wire, and double the messages |
| **Lend the whole rule for one slice, with a copy of what the leader knows of the sites** | Built. Nothing in a monitor changes. To a slow rule, the leader only seems to take long steps |
| Leave out the step that follows each commit | Built and taken out again ("Step after every commit again"). It was up to 29% of the samples, but it does the same slices as any other step, so only its fixed part was spared |

## What makes it safe

A rule that has come back was judged with sites that may since have gone. So its part of the read lease is fixed by the errand itself, and ends with the first lease of the sites as they were then.
That is the rule which already held for a rule whose changes are still being stored.

Whatever reads or changes all monitors waits until they are back, which is at most one slice. The few inputs that cannot wait take them back at once, and then wait for the errand as a step used to: the end of a term, a stored edit, a lost past, and waking from a pause.

The protocol starts no thread. An errand's outcome depends only on what it was given, so the simulator runs it at once and hands it back late (`sim --errands`). The backtest and the model check still judge every rule in the step.

## What it gains

One run each at half size: 200 sites, 40,000 customers, the leader on one core, on a machine that was busy with builds. Neither had the other changes of that day.

| | Before | After |
|---|--:|--:|
| Time between steps when calm, ms: slowest 1%, worst | 31, 121 | 17, 26 |
| … in a storm | 64, 368 | 26, 189 |
| … after all sites have paused | 117, 391 | 40, 156 |
| No status for the quick rule after that pause, s | 14.3 | 2.3 |
| … for slow rules | 0.5 | 1.1 |
| The cores of the leader's loop: calm, storm, pause | 0.19, 0.41, 0.57 | 0.11, 0.19, 0.28 |
| The cores of the whole leader | 0.28, 0.53, 0.71 | 0.26, 0.50, 0.77 |

A calm slow rule now has an errand every 30 ms, where it had a step every 10.
On a core that they share with the loop, errands have a niceness of 5, which gives them a quarter of it when both are busy.

## What it cost, and what is left

- A slow rule shows a doubt up to two slices later, and a question to the leader waits for the end of one.
- While rules are lent, a loop over the leader's monitors leaves them out. That caused one bug at once: alerts on trial were confirmed only in the first step of a tick, in which their rule may always be away.
- A leader whose step never ends is replaced after 5 s. One whose errand never ends goes on leading, with no status for slow rules.
- The loop still takes down the last sums and makes the mirrors' snapshots for all rules. In a calm fleet of 100 sites, last sums were 4% of its samples, mirrors 3%, lending 3% and taking back 3%. No other part of a step's fixed cost stood out.
- A finding still waits for the one commit in flight. In these runs a change added 11 µs to a commit, so a full one of 20,000 would add about 0.2 s. A small commit for each finding was not built: the marks may go ahead only if the next commit is sure to have room for all.

## One round trip for a commit

In those runs a commit took 76 ms if the leading coordinator stood beside etcd's leader, and 150 ms otherwise, with members 70 ms apart. No request can do better from elsewhere: it must reach etcd's leader, which must hear from another member, and the answer must come back.
Moving etcd's leader would need an administrator's rights on a cluster that others may share, and a lost host would then always cost two elections. That was not done.
