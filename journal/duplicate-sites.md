# Two processes with one name

**The problem.** A cloned machine has the site's name, key and log id. At 25d0f9c a leader believed the first process that it
heard, and took any later one for a restart until it had heard both. A clone that answered a new leader first gave a false SAFE
(seed 417269). Worse, the clone's shorter log was held against the site's high-water mark, so the real site was told that it had
been rolled back, and the fleet stayed UNCERTAIN for a window after the clone had gone.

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

## A log that is shorter than a stored cut

Marks were stored every 10 s, so a cut could name batches that no stored mark knew of. They now go into every commit that holds a
cut. Deriving them from the stored cuts would have saved those bytes, but a new leader would have had to read the history.
