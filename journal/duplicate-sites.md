# Two processes with one name

**The problem.** A cloned machine has the site's name, key and log id. At 25d0f9c a leader believed the first process that it
heard, and took any later one for a restart until it had heard both. A clone that answered a new leader first gave a false SAFE
(seed 417269). Worse, the clone's shorter log was held against the site's high-water mark, so the real site was told that it had
been rolled back, and the fleet stayed UNCERTAIN for a window after the clone had gone.

The first answer was a probation, which this page describes first. [A link for each process](#a-link-for-each-process) has replaced it.

## What we considered

| Way | Why not |
|---|---|
| Have a restart prove that it follows the last process | A clone has the same disk, and so the same proof |
| Keep both links, and ask the old one | Exact and quick, but every driver would need several links for one site |
| Refuse the new link while the old one is up | A paused process, whose kernel still answers, would keep its replacement out for ever |
| Make every restart wait | A second and more of doubt for each upgrade |
| **The process that was there first keeps the name while it is heard** | |

A new link closes the old one, so a real site that is alive dials again and is heard within 1.4 s. A newcomer's reports count for
nothing until that has had time to happen. Standbys screen reports too, and the store's marks name the process, so a new leader starts
out knowing whom to expect. An ordinary restart does not wait: its old link has closed, and its log goes on from the mark.

The status is UNCERTAIN while both run, since the clone may acknowledge records that nobody counts. That ends a lease after the clone
was last heard, where it used to take two leases or a window. An order to rename a log names the process that it is meant for.

## What the simulator taught

Each of these seeds failed on an early version.

| Seed | What happened | The rule that was missing |
|---|---|---|
| 98 | A clone was believed and died at once. The real site, being older, was ignored for ever as a late message | An older process that seals ticks after the newer one started is alive |
| 11759 | A standby heard the real site 17 s after the clone had died, and called it a duplicate then | Two processes are duplicates as of the last time that *both* were alive |
| 440, 466 | A site that had been missing for seconds sat out its 1.4 s, and the alert was late | The wait is for the old process. One that is missing, or has had time to dial, has had it |
| 552 | The real site's link timed out in a partition, which passed for its exit | A closed link is enough only if the newcomer's log continues the mark |
| 852 | Two clones took turns to displace the real site | Each displacement starts the wait again |
| 1007964 | A standby that was cut off from the real site believed the clone, and then took over | Only a leader, which asks on every route, can end the wait |
| 2000568, 2000721 | The fight for the links made the site miss a cut, and a missing site had no wait | The wait is skipped only if the old process has been silent too |
| 1005933 | A standby woke and relayed old reports that named a log since renamed, which passed for a second loss | A report that is no newer than the mark says nothing about the log |

**What is left.** If the real site cannot be heard for 1.4 s while a clone can, the clone is believed. Nobody can tell that from a
restart on an old disk, and it is treated as one: if its log is shorter than the mark, rules are UNCERTAIN for a window.

## A link for each process

**The problem.** The probation inferred from timers what the links could have said. A new link closed the old one, so two processes fought
over every link, and each coordinator kept a record of the fight: eleven fields, and five ways for a newcomer to be believed. Every seed
in the table above added one. At 1fcd747, 32 of the 45 wrong answers in seeds 30000000..30020000 (`--policy none`) were about a site's input
in a cut, nearly all of them in runs with a duplicate.

**The rules now**, in [`identity.rs`](../crates/protocol/src/sites/identity.rs):

1. A link closes no other, and what is sent to a site goes on all of its links. The believed process is gone once it has no link to the leader
   and has left a probe on every route unanswered. A rebooted machine resets its old link when it is probed.
2. Two processes that ran at the same tick are duplicates, until one has been silent for a lease.
3. Input that either of them took is lost if the other is believed. That is new: what a duplicate acknowledged used to be forgotten a lease after it stopped.

Only the leader decides. The store's mark names the process and holds both doubts, so standbys keep nothing. The protocol sees only how many
links a site has, so no message changed, and the mark has one new tagged field. `crates/protocol/src` lost about 100 lines besides its tests.

| We considered | Why not |
|---|---|
| Believe a newcomer as soon as the old link closes | A link also times out when only the leader is cut off. The probe through the standbys costs a restart 350 ms, and nothing if the site was already overdue |
| Have each standby say which links it has | Exact, but it needs a new wire version, and a dead standby still needs a timeout |
| Believe a newcomer only on a direct link, or with no link left | Tried. If the leader is cut off from a site that restarts, the dead link takes 2 s to time out. Plan 90119120 was late under 3 of 40 timings, against 1 before and none now |
| Count silence only while some standby is in touch | Tried, and it mended its seed, but not one in which the only standby lost a packet. Waiting 1.4 s for the site where an idle duplicate stands by mends both, in one line |
| Store a duplicate once, and let a new leader doubt for 1.4 s more | Tried. The doubt outlasted its lease after a failover. Now it is stored once a second while the duplicate runs |

**What it gained.** Less than the count of seeds promised, and the count was our wrong guess. Most of the 32 were errors of the checker:
it took a duplicate's empty window for a cut with no site, and did not know where a clone's disk ended if the site's own had hung or was swapped later.

| Of those 32 seeds, wrong | |
|---|--:|
| The old product, and the old checker | 32 |
| The old product, and the mended checker | 1 |
| The same, once a disk that hangs no longer excuses a believed clone | 3 |
| The new product, and that stricter checker | 0 |

These sweeps ran only the seeds that have a duplicate, a clone or a swapped disk, about one in three. That of e119368 also ran those that kill a site.
Other fixes landed between them, so they do not measure this change alone.

| After | Policy | Seeds | Run | Wrong | Of this class |
|---|---|---|--:|--:|---|
| 1fcd747, before the change | none | 30000000..30020000 | all 20,000 | 45 | the 32 above |
| 7d55398 | shipped | 30012000..30040000 | 8,807 | 16 | 1 needless window of doubt (30013094), and 1 error of the checker |
| 7d55398 and a first mending | none | 30040000..30080000 | 12,871 | 2 | 1 error of the checker |
| e119368 | shipped | 30200000..30225000 | 12,182 | 1 | none wrong; 2 late, since mended |
| about b0f541c | none | 30300000..30330000 | 9,511 | 0 | |
| b0f541c | random | 30400000..30420000 | 6,412 | 0 | |

**What the simulator taught this time.**

| Seed | What happened | The rule that was missing |
|---|---|---|
| 30001030 | A site whose disk hangs seals no tick, so it seemed dead beside its clone | Any answer is a sign of life, and the clock reading on it says when it was sent |
| 40001761 | A clone stopped, and its last report came through a standby when only the site's own link was left | A process that has had a link is believed only on that link, or when none is left |
| 30208088 | A restarted site whose disk hung was not believed, and nobody asked it again | A process that is not believed is probed for as long as it answers |
| 48056483 | A leader that heard neither the site nor any standby took an unanswered probe for the site's end, and believed a clone | A probe counts only while a majority confirms the leader, since otherwise nobody may relay the answer |
| 40229690, 40237075 | Not identity: every heartbeat went through a paused standby, so a site never found its other links dead | A standby that has lost a report or the lead is not left out. Its turns go to the leader too |

**What is left.**

- A clone that starts while the site is cut off from every coordinator is believed, as before.
- A frozen process keeps its name for as long as its links are open, and the site is missing until someone stops it. `/v1/sites` says so. The
  probation had been chosen to avoid this. But a replacement lacks whatever the frozen process had acknowledged, and nobody can ask what that is.
- A restart that no leader has seen yet costs a new leader 350 ms. When a majority of the coordinators is lost as well, that has made a few answers late.
- A site that restarts while a duplicate is linked stays missing until the duplicate stops, since the leader cannot tell which of them to believe.
- If a clone is believed, takes input and stops, and the site then *restarts* with a log that is at least as long, the fork was not noticed. The site's
  disk [now names its last process](bugs/clone-forks-the-log.md).

## A log that is put back, grows, and is started again

A leader held only the present process's first position against its mark. In seed 43217787 a site was put back to an old disk while it could not be heard,
took more batches than it had lost, and restarted. Its log was then long enough, and a cut with lost input was served as whole.

| We considered | Why not |
|---|---|
| Doubt any site that has had a process which no leader heard | Every double restart would cost a window of UNCERTAIN |
| Have the leader ask where the log stood at the mark's tick | Exact, but a round trip more for each restart, and the log may no longer reach back so far |
| Report the lowest first position since the last acknowledgement, in the field that there is | A crash between the leader's mark and the site's note of it would look like a loss |
| Report every start, as Kafka's leader epochs do | A site that crashes in a loop would need a list without bound |
| **Report the first start that no leader has acknowledged, with its tick** | One more write at each start, and one bit in a report |

What is left is a copy that was itself made between a start and its acknowledgement, and is then started twice unheard.

## A log that is shorter than a stored cut

Marks were stored every 10 s, so a cut could name batches that no stored mark knew of. They now go into every commit that holds a
cut. Deriving them from the stored cuts would have saved those bytes, but a new leader would have had to read the history.
