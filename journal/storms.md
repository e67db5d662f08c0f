# A storm must not cost the lead

## The problem

With 100,000 keys firing, `checks/mass_change.py` showed a takeover that took five terms and left the rule without a status for 8 s. Each candidate spent over 400 ms copying the stored alerts, missed its pings, and stepped down.
A storm also held the leader's thread for a second or more, in which no rule had a lease.

All runs here had four sites, three coordinators, etcd and the check's own receivers on **four cores** of a machine with a load average of 40 to 110. They are saturated, and are one run each. They compare builds only roughly.

| Build, 100,000 keys | Last key fires after | The plain rule's 503s and longest gap: in the storm | … at the takeover | Keys restated |
|---|--:|--:|--:|--:|
| The old keyed path, at `ec56d95f` | 4.0 s | 2, 0.9 s | 20, 2.3 s | all |
| The ledger, at `c5691b19` | 6.2 s | 9, 1.5 s | 15, 4.0 s | none |
| + no copy of the states, a candidate's grace, rounds in slices | 4.3 s | 4, 0.7 s | 3, 1.0 s | none |
| + all the rest (`d5192eca`, at the highest load) | 6.1 s | 0, 0.3 s | 1, 0.5 s | none |

**Other rules now keep their statuses. The storm itself is no faster, and misses its 3 s.** The changes within a row were not timed apart.

## What was done

- **A round is judged and published in slices** of 4,096 keys, which all rules share. It is one step that is interrupted, and goes by a copy of the scope. If the real one changes meanwhile, the rule is not served.
  Judging and publishing do not overlap. That would store the first keys sooner, but the review of incidents would see half a round. An edit finishes the step at once, however long that takes.
- **So are the ledger's survey, a new leader's stored alerts, and the sampling of groups' values.** The last walked every firing key once a second, on the leader's thread.
- **A new leader shares the stored states**, and keeps only its own changes apart.
- **A busy leader keeps up its pings.** Another thread runs a copy of the election, by the same rules. Simply forgiving a long step was not done: a leader that was cut off meanwhile could then be confirmed by a voter that has lost its memory.
  The cost is that a thread which is stuck for good is replaced after 5 s, and not 2.
- **A term's epochs run on with the fleet's time**, so no backlog ends it. The other option was to carry the leader's state into a new term, which would still have restarted every stream and the pager.
- **In a storm a lease runs from when its commit lands.** It ran from when that was sent, and two commits outlasted it.

**Wrong guess: that the store's trees were the cost.** A hash trie for the statuses (`66d70d33`) left the store's threads at 12.7 s of processor time, against 12.2. Both miss the cache.

## Where the time goes

Of 80 s of processor time in the third row's whole run, the leaders' threads took 15 and the three replicas' stores 13. In the run before it, the pager took 21, etcd 11 and the check itself 13. No function has over a seventh of a thread.
The first key fires after about 2 s, which is a beat and the round's questions. The others follow at 30,000 to 50,000 a second. That is some 40 µs of work for each key in the leader and each replica together, against a few if tables went by a key's id.
The pager needs about 75 µs and 4 kB for each page, and saves them all as JSON. Those two figures are estimates.

A new key of the same rule waits until the storm's round is published: 2 to 6 s. Another rule's alert took 0.5 to 0.9 s.

## 700,000 keys

Before the last row, a leader was lost to a long step, and no successor held on. In the last build, with the leader killed at the first key, 590,000 were stored in the first minute, and then the lead changed once more.
Another rule's alert took 1.9 s. A new key of the same rule had not fired after 90 s. The run was stopped at its time limit, so **its keys were not checked**.
Closing a round is still one step, and takes seconds at that size. Any step over a second also restarts every monitor.

After a cold start in that run the plain rule answered in 33 s. **A start still reads every record before it serves any rule.** Reading only the last state of each key would not be enough: plain rules would have to be served while a keyed one is loading.
