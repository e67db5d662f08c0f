# The site's log

**The problem.** Nothing is acknowledged before it is durable, a torn tail must be told from damage, and a restart
has 2 s for a window of 90 million records.

**One frame for each group.** With a frame for each batch, a power loss can tear an early frame of a write and leave a later
one whole, which looks like damage. With one frame for each fsync, only the last can be torn, and everything else is
a loss. A last frame that has rotted is caught too, by having no blank sector, or by the position that is saved every 5 s.
A test flips a bit in every byte of a log, and another cuts the last write at every byte.

**Go on after damage.** Refusing to start would stop ingest until someone came. A new log id and a caveat keep the status
honest, and end by themselves.

**Panes in the log.** A restart of `many-rules` on the same 794 MiB log, in the page cache:

| | Recovery |
|---|---|
| summing every record (29c79ad, with `trust_panes` forced off) | 7,041 ms |
| taking each tick's sums from the next tick's first frame | 147 ms |

After dropping the files from the guest's cache it was 268 ms, but the host may have held them: on a slow disk the log's
size decides. So every checksum is still checked at each start. I did not build separate checkpoint files, which would need
their own checks and removal, and would have let damage in the records go unread.

That was the wrong call, and [checkpoints](site-checkpoints.md) have replaced the logged panes.

**Append, with no preallocation.** I expected overwriting zeroed files to make fsync cheaper when many sites share a disk.
With 200 processes each syncing 400 bytes ten times a second, two runs each:

| | p50, ms | p99, ms | kernel µs a write |
|---|---|---|---|
| append | 0.38, 0.68 | 5.3, 5.2 | 79, 96 |
| overwrite | 0.50, 1.09 | 6.0, 8.0 | 101, 127 |

No gain, so there is none of that code. This was a virtual disk with ext4 and no journal; a journal may tell another story.

**A failed fsync** leaves pages that are readable and will never be written. The group is cut off, never synced again.
Reading it over, I found that a restart could still find such a group in the cache, sync nothing, and count it.
Recovery now writes the last group again. No test shows that, as it needs a block device that fails.

**Do the tests bite?** I planted three bugs. A retried fsync and a forgotten horizon were caught. Keys in `tail` that change on
each start were not: the test paused the site, and the request died with its sender. It now stalls the fsync instead, and
counts 3,288 lines for 3,000 with that bug. A full disk was also tried for real, on a tmpfs of 3 MiB, with a `kill -9` while full.
