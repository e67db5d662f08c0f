# From a storm's beat to the API

## The problem

A crossing can wait 1.4 s for its beat, which leaves **1.6 s**. At `e552eec8`, 100,000 alerts of [a hundred rules](leaders-cost.md#a-hundred-rules) were out 1.6 to 2.2 s after their beat, and those of [one rule](storms.md) after 1.9 to 2.8 s.
A cold start with a million keys answered after 6 s.

## The timeline, and each stage's roofline

A hundred rules over 10,000 keys at four sites, with 1,000 keys failing. The times are of processors, read from `perf` on four saturated cores, where a cache miss is dearer than on quiet ones.
The last four rows are from one rule's storm, scaled to 100,000 changes. The rooflines are estimates, from the bytes that must move and from misses that overlap.

| Stage | Work | At `e552eec8` | Threads | Roofline on those | What was done |
|---|---|--:|--:|--:|---|
| A site's check | A million rows | 0.13 s | 1 | 0.01 s | Eight threads |
| Its statements and their coding | 100,000 rows | 0.2 s | 1 | 0.03 s | The same |
| Decoding, book, names, survey and kernel | 400,000 rows | 1.5 s or more | 8 | 0.04 s | [The leader's own page](leaders-cost.md) |
| Making and queueing changes | 100,000 | 0.62 s | 1 | 0.15 s | States go in by the batch |
| Composing, writing and applying records | 100,000 | 0.35 s, and a wait for the leader's step after each commit | 1 | 0.1 s | The same, and larger commits |
| A replica's copy | 100,000 | 0.2 s | 1 | 0.05 s | States and statuses side by side |
| The stream's text | 45 MB | 0.2 s | 1 | 0.03 s | Nothing, since it overlaps with slower stages |

**The surprise was the site.** It checked its rules one after another, and the leader could do nothing until it had finished.

## What each change gains

| Change | Measure | Before | After |
|---|---|--:|--:|
| A site checks its rules side by side, `fd6446f9` | Its storm's beat. Calculated, for eight cores | 0.33 s | 0.05 s |
| States are looked up 64 abreast, merged in order, and kept in runs, `a7705dab` | The leader's thread for each of 400,000 changes, in one profile each | 6.2 µs | 4.8 µs |
| | The last of 400,000 is out, after it was decided. That includes the next row | 0.94 s | 0.25 s |
| | Encoding and applying 200,000 changes, by the store's example `mass_change`, in three runs | 0.45–0.64 s | 0.37–0.44 s |
| | The same for their recovery | 0.61–0.77 s | 0.44–0.61 s |
| A start skips the calm keys that a rule's next change drops, part of `404d586c` | That example's start, on one thread | 0.28–0.31 s | 0.26–0.32 s |
| Commits double, up to four times, while each takes under 150 ms | Commits of the hundred rules, and their time in all, with the rows above | 9, 1 s | 7, 0.4 s |
| A start unpacks while it fetches, and builds states and statuses side by side, `404d586c`. A site answers before it restates, `ef672cec` | A plain rule's first status with a million keys, with the rows above | 6.0 s | 2.1 s |
| The round after a storm passes over its keys, `1a88ce98` | Not timed alone | | |
| Frames that each outgrow a step go side by side, `99ede331` | 100,000 keys are out after their beat, in two runs each. Other changes came between | 1.49, 1.57 s | 1.24, 1.34 s |

## Options that were not built, and wrong guesses

- **Several commits in flight.** The store stood idle mostly while its reply waited for the end of the leader's step. Larger commits spare that wait, and with one in flight nothing can be out of order.
  Only the leader's unpacking of its own record now overlaps with the write. Overlapping the writes would matter where etcd's members are far apart.
- **Restating no key after a cold start.** Restating took 1.3 s of 7.7 with 400,000 keys, and confirming an inherited status costs about as much. It is also what keeps a key's epoch rising if the store is an unwitnessed backup.
- **The state before the history.** Quicker reading met the 3 s, and needs no case for a half-read store.
- **That a cold start with every key firing took 45 s.** The check took one old key's FIRING for the storm's, and so restarted the coordinators just as the storm began. It now times both cases. The first has not been run again, and must take longer than the 15 s, as such a storm alone does.
- **That reading large frames side by side would end other rules' 503s** with 700,000 keys. It did not, since the frames come one by one. [The bug](bugs/mass-change-is-slow-to-store.md) has what is left.
- **Page faults** are a fifth to a half of each stage's first storm. Nothing was tried against them.

## The runs

On 16 quiet cores, just before `99ede331` and with a window of 15 s, the hundred rules' alerts were decided from 0.3 to 0.7 s after their beat, and **all out after 0.91 and 1.09 s**.
A third run took **2.26 s**. Each had one rule's storm on the machine's other cores, and that one's had 700,000 keys. It was not traced.
At `2da8082a`, with a window of a minute, all were out after **1.14 s** in one run, and the slowest alert took 2.24 s.

One rule's 700,000 keys were out after 12.3, 13.9 and 8.9 s in three runs of successive builds, and a new key of that rule took 4.6, 5.8 and 3.0 s.

On four cores of a busy machine, with three runs of one build and then three of the other, and the check's field without its `default`:

| 100,000 keys | `1a9b12ab` | `2da8082a` |
|---|--:|--:|
| All out, after the beat | 6.23, 6.98, 6.67 s | 2.01, 2.39, 2.40 s |
| The first is decided, after the beat | 0.74, 0.75, 0.68 s | 1.24, 1.46, 1.33 s |
| The rule's 503s | 17, 19, 18 | 0, 1, 1 |
| A new key of that rule is in the stream | 4.5, 5.1, 4.8 s | 0.7, 1.6, 1.1 s |
| Cold start | 3.0, 3.3, 7.3 s | 1.4, 1.2, 1.5 s |

## Directions in pieces

With 700,000 keys, each site was sent one direction for all of them, and answered with one frame. Neither end did anything else meanwhile, so the read lease of other rules ran out.
Now a direction of over 100,000 buckets goes in pieces of 50,000, one at each step.

| 700,000 keys | `32091c4a`, three runs on 32 cores | `b123c156`, two runs on 11 | A third, while the host withheld processor time |
|---|--:|--:|--:|
| Another rule does not answer for | 0.6, 1.3, 0.6 s | 0.1 s | 6.6 s |
| … at a takeover while all fire | 2.1, 2.1, 2.4 s | 0.25 s | 0.4 s |
| The last is out after | 11.9, 10.1, 10.2 s | 11.0, 10.4 s | 39 s |
| A new key of the rule pages after | 4.9, 3.8, 3.4 s | 3.9, 3.5 s | 22 s |

The leader's own work changed between those builds too. The pieces were not timed alone, and do nothing for the second row.

## The benchmark's own delay

With a hundred rules and failovers, `bench many-keys` broke 520, 124 and no promises in three runs at `32091c4a`, on 32 quiet cores. All were late, by up to 1 s, and all came just after both leaders were killed.
A new leader then restates every key, since etcd's election may have lost records. The clients took 1.4 s to read those 9,400 changes.

The first guess was the store. But in a smaller run the replicas had 6,000 such changes within 35 ms, and `perf` showed the clients' one thread busy for 0.7 s more. It opened a connection for each change's cut, and timed the events only in between.
Cuts are now fetched on a second thread, with the same requests. At `b123c156` three runs broke no promise, and the slowest alert took 2.1 s.
Those had ten cores, on which the load fell behind, so most of their storm came a few seconds after that failover.

At `83205b65`, on 32 quiet cores, an outside benchmark with its own oracle found every promise kept in one run each: the hundred rules, and a million keys at eight sites with and without `for = "1m"`. Each had a storm of 1,000 keys and two kills of the leader.
