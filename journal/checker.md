# A checker that tells wrong from late

## The problem

At fc11f08 the checker knew one kind of failure. It reported the first tick at which clients lacked a status, so a key that stayed
SAFE for ten minutes was filed as 0.1 s late. While a fault was outside the timing model it judged no deadline at all, not even for a replica
that went on serving SAFE. It saw a key only if an event mentioned it, and it saw no page. Outside scripts found wrong answers
that it could not see.

## What we built

[The guarantees](../docs/reference/edge-cases.md#what-counts-as-wrong) define wrong and late, and list each excuse with its size.
[Testing](../docs/internals/testing.md#the-promise-checker) says what is checked where.

**Two judgments, with different excuses.** Lateness is judged by what clients *hold*, wherever the timing model applies. A wrong answer is judged
by what replicas *serve*, against the truth over all sites, under any fault. Only a site's silence moves that second deadline, and by at most a lease.

**Doubt is no longer an excuse.** While a site was joining, had lost input or ran twice, nothing used to be owed. Now the checker works out the truth with
and without the input in doubt, and whatever both agree on is owed, as a whole finding or a partial one.

**The checker asks for single groups itself.** The options were:

| Option | Why not, or why |
|---|---|
| Infer a group's status from its rule's | That is the very code that was wrong, written a second time |
| Have the clients ask for a random group at each poll | Among 1,000 keys each is asked about once a minute, and most wrong answers last seconds |
| Keep what the replica held at each poll, and let the checker ask afterward | Chosen. It asks closely wherever one answer would be wrong, and the answers come from the coordinator's own code |

Only the last was built. Pages come from the same snapshots, through the product's own paging state.

## What it found

`safezone-lab sim --seeds 7300000..7301000`, at f593d7a: 166 seeds have a wrong answer, and 15 more are only late.

| Wrong in so many seeds | | Longest |
|--:|---|--:|
| 69 | SAFE while blind: no site, no key in the records, or a key that is too long | 142 s |
| 42 | An alert ends during its incident, mostly through an edit | 42 s |
| 41 | SAFE is served, or UNCERTAIN outlasts its fault, while a group has to fire | 137 s |
| 30 | UNCERTAIN outlasts its cause by a lease, mostly for keys that were watched before a flood | 59 s |
| 26 | A wait starts on a partial finding or on past ticks, and so ends early | 29 s |

Three defects were not known before. A group keeps a whole status for a moment after its rule has seen a site pass its lease (`plans/3009658.toml`).
A key that fires is answered as SAFE for a second after a site returns. And clients can go without any rule's changes for half a minute while the leader commits them,
which we have seen only beside a keyed rule that could not be decided.

Under loss 394 of 3,606 changes were late, where the guarantees allow 1%. All were in 11 seeds. In the 8 such seeds of another range, the first misses were mostly for a flood of keys or a site
that could not catch up. In 200 seeds without tiny bounds, edits and clones, none of 682 changes was late.

## Excused time

With all sites reachable, lateness was excused for **6.6%** of the time in those seeds. The aim was 5%.

| | Of the time |
|---|--:|
| The store is down or has gone backward | 2.3% |
| A site's disk hangs | 1.2% |
| Two coordinators are lost within 3 s, or all | 0.9% |
| Every site of the rule is in doubt | 0.9% |
| The rule is new or redefined | 0.7% |
| A coordinator's packets are slow | 0.6% |

On the earlier generator, judging through doubt and through slow sites took the figure from 10.8% to 7.7%. While the store or the coordinators are at fault,
an old answer is still wrong at or near the usual deadline. Time in doubt counts as judged, though a wait may start again there.

We then believed that nothing more could be owed. Four excuses were still wider than any design needs. These are seeds 1000..2000 on the protocol of 5fd12bc:

| Now judged | Excused before | After |
|---|--:|--:|
| Once a duplicate has stopped, findings are due over the site itself, though the status stays in doubt for a lease | 1.41% | 0.35% |
| A disk that hangs for a second or less costs only that. Past its lease, UNCERTAIN and a partial finding are due. A hang counts only while an fsync waits | 1.09% | 0.78% |
| A store that goes backward in an instant is a failover, for a rule with no wait to forget | 2.03% | 1.83% |
| A slow standby is only a lost one | 0.61% | 0.44% |
| All excuses | 6.54% | 4.81% |

(Since only a majority leads it is [6.5%](last-wrong-answers.md#the-sweeps).) Seeds 2000..4000 gave 5.38%, so over all 3,000 it is **5.2%, and the aim is still missed**. Eleven of them broke some promise anew, and two of those had passed before.
We read eight. Four were a finding that came 0.1 to 0.6 s late after a site had restarted or its duplicate had stopped. The other four were a flood of keys, a flooded leader, or a site
that was missing without cause, in seeds that failed anyway.

We also tried ending each excuse 1.6 s after its fault, and not 3 s, since what is overdue by then needs no wait for a beat. For rules with no wait that gained about 0.3 points, and no more seeds of 600 failed.
It was not kept: with coordinators far apart the time budget does not allow it, and we have not timed a real etcd's return.

## Lateness under loss

Sweeps gave anything from 5% to 63%, because each key counted as a change. In 600 seeds the median run under loss owed 3 changes and the largest 193, and one run had 77 of the 106 misses.
Keys that cross together wait for the same packet, so they are one sample and not many.

| Option | Why not, or why |
|---|---|
| Count keys that fall due at one tick once | Keys that are stuck fall due at many ticks |
| The mean of each run's own rate | A run that owed nothing, but was UNCERTAIN once, has no rate |
| **Scale each run down to at most ten changes** | Chosen, and [later undone](bugs/checker-excuses-wrong-answers.md). Four runs in five count just as before. A large run can neither fail a sweep nor hide the misses of others |

A sweep prints two standard errors beside the rate, with the runs as the samples, and the counts. An UNCERTAIN without cause counts as a miss, though no change was due.

## An early `for` that it did not see

[One saved plan](../crates/lab/plans/5025246.toml) broke `for` under the old checker and passed under this one, on the same protocol. The alert was still early: its wait began on a partial finding.
A wait that may have begun before the clients were watching gets the benefit of the doubt, and the answer that says when it really began was asked of each of many groups only every few seconds.
Now each group is also asked for just before it fires. That caught the plan's three groups again, and an early wait in one more seed of 600 that had passed.

## Wrong guesses

Each of these was a false accusation, found by replaying a sample of every class of failure.

- We took a second fault of a coordinator that was lost already for no second loss. It can bring a second election of the store with it.
- We took the truth to change when a site moves. The first cut over the new sites can be of a tick from just before.
- We took a cut of a cloned disk for untrue when the disk was copied between two batches of one tick. The ledger knows only whole ticks, so that cut is not judged.
- We matched pages to changes by the page's epoch. A new leader raises it, and groups that fire together share one.
- We timed a key's `for` from its crossing, though it may have found room only later.
