# Storing a mass change in columns

## The problem

100,000 keys that crossed at once took 6 to 7.5 s to reach the API, and their rule answered 503 for most of that. The target is 3 s with no 503. **It is missed:** they now take 3.1 to 4.3 s, with four or five 503s.

## The measure

`checks/mass_change.py` runs one site, three coordinators, three members of etcd and its own clients, and checks every key's value and incident. No key was wrong in any run of 100,000.
All of it shared **four cores** of a machine with a load average of 25 to 110, with no delay or loss. So these runs are saturated, and compare builds only roughly. Each figure is one run, in seconds.

| Build | Last key fires after | Longest from decision to stream | The rule has no status for | Last recovers after |
|---|--:|--:|--:|--:|
| `1a9b12ab` | 6.2, 7.5, 6.8 | 4.8, 6.8, 6.3 | 4.3, 6.4, 5.9 | 3.7, 4.9, 4.6 |
| Persistent maps, incidents and scopes (`0c864a49`) | 8.5, 8.6 | 6.6, 7.9 | 6.2, 7.6 | 4.9, 4.4 |
| + no idle walks, unpacking once and off the runtime, and the new incident machine | 5.3 | 3.6 | 3.1 | 3.5 |
| + columns, shared groups, larger commits, serving while valid | 3.4 | 2.1 | 0.6 | 2.8 |
| + counts of groups (`e92fcea0`) | 4.3, 4.2, 3.1 | 2.5, 2.7, 2.5 | 1.3, 1.2, 1.2 | 3.0, 4.8, 4.0 |

The first two runs of the last row alternated with the last two of the first. The changes within a row were not timed apart.

## The roofline

A change is a name of 16 bytes, a value of 8 and about 4 of sums: 2.8 MB in all, or two writes of etcd. With two cache misses for each of two tables, a replica could take it in within 40 ms.

`cargo run --release -p safezone-store --example mass_change` gave this in one run, on the same busy cores:

| 100,000 keys | Records | Bytes | Encode | Decode | Apply |
|---|--:|--:|--:|--:|--:|
| fire | 9 | 2.27 MB | 0.50 s | 0.09 s | 0.87 s |
| recover | 9 | 2.34 MB | 0.93 s | 0.10 s | about 1 s |

**The bytes are at the limit, and the time is twenty times over it.** Encoding looks up each alert's stored state, and applying walks two persistent trees whose keys are strings behind three pointers.
Decoding does neither, and costs a tenth. Tables by a key's id are the next step.

The remaining 503s mostly hit the plain rule for as long as the keyed one. The protocol's thread then judges every key of a round with exact fractions, and meanwhile renews no lease and sends no commit.

## What was done

- **No walk of all alerts in an idle step.** Two did so every 10 ms, and took over 40% of the protocol thread's samples. One was only called so often since scopes had statuses, which made the second row slower than the first.
- **Each record is unpacked once.** At a start, all three members gave the whole log, and all three copies were unpacked. One thread of the runtime unpacked while the other waited for its lock, so heartbeats stood still.
- **Columns.** The first change of a run is stored whole, and the rest as keys, values and sums. A record of format 2 is one with no runs, so one reader serves both. 29 commits became 9, which saves 40 round trips where coordinators are far apart.
  The cost: a thousand changes that all have movers form no run, and compress 5% worse, for a reason that was not found. A higher level (`8ccbcbb8`) and a longer least match (`54a6a718`) were wrong guesses: 144,574 and 144,092 bytes against 143,733.
- **A rule is served while its old statuses are valid.** It used to leave the lease after 0.4 s.
- **A few new incidents overtake their own rule's backlog**, unless the same alert has a change waiting.
- **A term stores all that it can before it runs out of epochs.** It used to count all that waited, so over 950,000 changes at once would have ended every term at its start. This is from reading, and has no test.
- **Groups and waits are counted as they change.** The list of rules and the metrics walked them under the lock that commits need. It costs each change one more lookup, and its gain was not measured.

## What was not done

[A later round](storms.md) took up some of these.

- **Encoding during the previous write.** It needs two commits in flight, and with every core busy there was no idle time to fill.
- **Storing only the start of a wait.** Each pending key is still rewritten at each round, though in columns.
- **Reading the state before the history.** See [the cold start](bugs/cold-start-with-a-long-history-is-late.md).
- **Keeping the leader's state when a term runs out of epochs.**
- **700,000 keys are untested.** With that many at one site, the site was missing for two minutes and no change reached the store. The example did not finish 700,000 within 30 s on the busy cores.
