# What a key costs in a storm

## The problem

At `3df884b9`, `checks/mass_change.py` had the last of 100,000 keys in the stream 3.1 s after the beat that showed them, and 7.9 s after the crossing if they were paged too.
A crossing can wait 1.4 s for its beat, so the promise leaves **1.6 s**. The rule's old status runs out at 1.2 s.

## The roofline

A key's news is about 35 bytes in a record. Its state at the leader is about 1 kB, and a replica needs two entries in tables.
The machine is a virtual one, with a shared cache. By its profiles, a miss costs 0.1 to 0.3 µs, and a kilobyte of fresh memory 1 to 4 µs in page faults.
So five misses and that kilobyte put the leader at about 2 µs a key, and a replica at under 1. Six commits of 15 ms overlap with that. That makes **0.3 s** from a closed round to the stream.

## What each change gained

Four sites, three coordinators, etcd and the check on four cores, with `--no-pages`, while other work kept the machine's other cores busy. One run each. Seconds of processor time are for the whole run:
a storm, a takeover, the recovery and a cold start. The rows add up, and changes to different threads can be told apart by their columns.

| 100,000 keys | All out, after the beat | Leaders' threads | Stores' threads | Cold start |
|---|--:|--:|--:|--:|
| `3df884b9` | 3.13 s | 13.7 | 14.0 | 3.3 s |
| + mimalloc with huge pages, and the next row's tables | 4.30 s | 9.0 | 13.0 | 2.6 s |
| + without huge pages; judging in integers, watches by slot, tries by hash | 2.35 s | 7.1 | 9.0 | 2.2 s |
| + runs kept in columns, no wait between slices, and a new book in the ledger | 1.91 s | 6.4 | 4.3 | 1.5 s |
| + digests, sorted batches, 3 MiB commits, and the standbys' mirror | 1.71 and 2.35 s | | | 1.5 s |

| 700,000 keys | All out, after the beat | Stores' threads | Cold start, plain and keyed | Unasked failovers | Served while they fire |
|---|--:|--:|--:|--:|---|
| `9871e669`: the third row above | 19.1 s | 71.4 | 13.7, 15.5 s | 2 | never |
| + runs kept in columns, and long work told from a pause | 10.9 s | 27.8 | 6.0, 6.9 s | 0 | never |
| + digests, sorted batches, unpacking on all cores, passing over steady keys, and the mirror | 12.2 s | 18.7 | 3.6, 5.2 s | 0 | yes |

- **The allocator** and `memcmp` had about a third of the threads' samples. Big rationals had a tenth of the leader's, and the tree of states a twelfth. These were not timed apart.
- **Runs stay in columns in memory.** A table holds a run and a row's number, and a change is put together when someone reads it. By the types' sizes that is about 300 bytes a key in place of 1,100.
  One key that stays in force keeps its run, so runs end at 256 rows. Movers and own limits used to end a run, and are now a column. That was not timed alone.
- **A group is its 128-bit digest.** With 64 bits and a comparison of names, the comparison was a quarter of a start.
- **A start** puts nothing into the tables that the last whole checkpoint has replaced, sorts the rest into one batch, and fetches a long log from one member of etcd.
- **A firing key that has not changed is passed over.** Judging 700,000 again took over 2 s a round, so the rule never caught up. The leader's thread went from about 80% busy to 30%.
  Keys whose sums change at every beat still cost that, until they have floors.
- **Long work is no pause.** A step of over a second restarted every monitor, and pings waited behind reports until the leader stepped down. The stand-in now says whether the process has run, and pings have their own queue.
- **A request waits 750 ms** while a storm is being stored. That turns the last 503s of 100,000 keys into an answer after 0.3 to 0.6 s, and makes nothing faster.

## Wrong guesses, and what was not built

- **Huge pages** were to spare page faults. The host had to back each one as it was zeroed, and the storm took twice as long.
- **That the trees were not the cost** (below) was half right. A trie by hash gained a third. The rest was fresh memory.
- **Reading the state before the history**, with keyed rules loaded later, was designed and dropped. The pager, edits, restores and checkpoints all take a missing state to mean a calm key, so each would need a case for a half-read store.
- **Counting the reading toward the second's wait for a leader** would gain 0.6 s. That wait lets a peer that remembers more stand first, so it stays.
- **Publishing the rule's own FIRING ahead of its keys** was dropped. Calm keys name the cut of that change, on which some of them are across. It would help only between about 100,000 and 250,000 keys.

## Against the last release

With pages, on the same four cores, 100,000 keys. `1a9b12ab` needs the check without its field's `default`, and ran once. `5edf1cb2` ran twice.

| | `1a9b12ab` | `5edf1cb2` |
|---|--:|--:|
| All out, after the beat | 5.27 s | 1.78, 1.78 s |
| The first is decided, after the beat | 0.60 s | 0.92, 1.03 s |
| The rule's 503s, and its longest gap | 14, 4.2 s | 0, 0.4 s |
| A new key of that rule reaches Alertmanager | 11.9 s | 1.0, 0.8 s |
| The recovery is out, after the beat | 3.96 s | 0.91, 1.16 s |
| Cold start | 3.0 s | 1.3, 1.3 s |

On eight cores of their own, three runs of each went side by side on one machine, with two other clusters. For the release, the check waited 15 s and not 90 for the new key's page.

| | `1a9b12ab` | `474fa444` |
|---|--:|--:|
| All out, after the crossing | 7.23, 4.62, 5.65 s | 3.36, 2.93, 3.11 s |
| All out, after the beat | 5.76, 4.50, 4.55 s | 1.94, 2.82, 2.07 s |
| The first is decided, after the beat | 0.63, 0.60, 0.60 s | 1.28, 1.45, 1.36 s |
| The rule's 503s | 16, 12, 13 | 0, 1, 0 |
| Cold start | 3.1, 4.5, 2.9 s | 1.2, 1.2, 1.2 s |

The first decision was later than at `43ffb1bf` below, but came at 1.0 to 1.1 s in the three runs with a kill. That was not traced.

## Where the time goes

On ten quiet cores, at `43ffb1bf`, three runs were out 1.72, 2.01 and 1.89 s after the beat. So a crossing in the first 0.1 to 0.4 s after a beat **still misses the 3 s**. Quiet cores are no faster: it is all one thread.

| From the beat, until | |
|--:|---|
| 0.3 s | The sites' updates are decoded, and every site is told to push every key |
| 0.7 s | Their 400,000 rows and the names are decoded, mostly in the arithmetic coder |
| 1.0 s | The book is added up and surveyed, and the kernel judges |
| 1.6 s | The changes are made and queued, at 5 µs each against the roofline's 2. A third is page faults, and a fifth the leader's own table of states |
| 1.7 s | The last commit is stored and streamed |

A million keys were out 28 s after they crossed, on twelve quiet cores at `43ffb1bf`, all right and with no failover. A new key of that rule took 11 s, since it waits for the storm's round.
A cold start after their recovery answered in **6.0 s** for the plain rule and 6.8 s for the keyed one. Reading took 2.3 s of that and the wait for a leader 1.1. The rest, after the claim, was not traced.
With all of them firing it took **3.3 s and 45 s**: a cold start restates every key.

With 700,000 keys on four saturated cores, a round can get so old that a site no longer has its tick. In one run before `93389fa5` that made every firing key UNCERTAIN for ten seconds. At `5edf1cb2` it made only the rule so.

## Before that: a storm must not cost the lead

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

### What was done

- **A round is judged and published in slices** of 4,096 keys, which all rules share. It is one step that is interrupted, and goes by a copy of the scope. If the real one changes meanwhile, the rule is not served.
  Judging and publishing do not overlap. That would store the first keys sooner, but the review of incidents would see half a round. An edit finishes the step at once, however long that takes.
- **So are the ledger's survey, a new leader's stored alerts, and the sampling of groups' values.** The last walked every firing key once a second, on the leader's thread.
- **A new leader shares the stored states**, and keeps only its own changes apart.
- **A busy leader keeps up its pings.** Another thread runs a copy of the election, by the same rules. Simply forgiving a long step was not done: a leader that was cut off meanwhile could then be confirmed by a voter that has lost its memory.
  The cost is that a thread which is stuck for good is replaced after 5 s, and not 2.
- **A term's epochs run on with the fleet's time**, so no backlog ends it. The other option was to carry the leader's state into a new term, which would still have restarted every stream and the pager.
- **In a storm a lease runs from when its commit lands.** It ran from when that was sent, and two commits outlasted it.

**Wrong guess: that the store's trees were the cost.** A hash trie for the statuses (`66d70d33`) left the store's threads at 12.7 s of processor time, against 12.2. Both miss the cache.

### Where the time goes

Of 80 s of processor time in the third row's whole run, the leaders' threads took 15 and the three replicas' stores 13. In the run before it, the pager took 21, etcd 11 and the check itself 13. No function has over a seventh of a thread.
The first key fires after about 2 s, which is a beat and the round's questions. The others follow at 30,000 to 50,000 a second. That is some 40 µs of work for each key in the leader and each replica together, against a few if tables went by a key's id.
The pager needs about 75 µs and 4 kB for each page, and saves them all as JSON. Those two figures are estimates.

A new key of the same rule waits until the storm's round is published: 2 to 6 s. Another rule's alert took 0.5 to 0.9 s.

### 700,000 keys

Before the last row, a leader was lost to a long step, and no successor held on. In the last build, with the leader killed at the first key, 590,000 were stored in the first minute, and then the lead changed once more.
Another rule's alert took 1.9 s. A new key of the same rule had not fired after 90 s. The run was stopped at its time limit, so **its keys were not checked**.
Closing a round is still one step, and takes seconds at that size. Any step over a second also restarts every monitor.

After a cold start in that run the plain rule answered in 33 s. **A start still reads every record before it serves any rule.** Reading only the last state of each key would not be enough: plain rules would have to be served while a keyed one is loading.
