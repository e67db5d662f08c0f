# Checkpoints

**The problem.** A start read the whole log, to check it and to find each tick's sums. After a power loss that took up to 12.7 s,
against a target of 2. And a window of an hour would have needed an hour of records: 1.6 GB at Kestrel's rate, or 7 GB with a
customer's name in each.

**What is saved.** Only panes, keys and the list of segments. Totals are added up again from the panes by the code that keeps them
while the site runs, so a checkpoint cannot disagree with itself, and the property test of the window saves and restores at random
moments. That test found one bug here: a check on restoring refused a valid fill that ended after the last sealed tick.

The sums that each tick used to log are gone. The end of the log is summed from its records, as keyed rules need anyway.

**One file, replaced whole.** Panes never change, so they could be appended to files of their own and written once. That needs
a second log, with its own removal and its own damage, so I did not build it. The price is in writes: a checkpoint is due when the
log has grown by half its size, so at worst the disk takes three times the log's bytes.

**A slow disk**, modelled by making each read of the data directory take as long as 21 MB/s would. That gives the old release
about the 12.7 s that were seen. `bench-site`, with a full window, one run each, from the start of the process until it serves:

| | Log, MiB | Checkpoint, MiB | Restart, s |
|---|--:|--:|--:|
| `kestrel` at 25d0f9c | 257 | | 13.2 |
| `kestrel` at 837fa9c | 257 | 1.8 | 0.85 |
| `many-rules` at 837fa9c | 795 | 9.8 | 1.47 |
| `customers`, 10,000 of them, at 98a1430 | 606 | 36 | **2.7** |

Three keyed rules miss the 2 s on so slow a disk, since their panes alone take 1.8 s to read. With the files in the page cache they
take 0.63 s. Starting from totals and reading the panes later would close the gap; it is not built.

It costs memory, partly for the copy that is being saved: `kestrel` peaked at 28.2 MiB where 25d0f9c took 21.3, and `many-rules` at 55.4.

**Damage behind the checkpoint.** The [log's journal](site-log.md) turned checkpoints down because damage would go unread. It is
now read in the background after a start. I first meant to treat it as a loss, as before. But the sums are intact, and a rule with
a window of a day would be UNCERTAIN for a day over one bad bit that changes no answer. So it is logged and counted, and an audit or a
fill that needs those records says that it cannot have them.

**Three orders that matter**, the first two with a test that fails without them:

- A segment that a long window still counts is removed only once a checkpoint has it. Otherwise a site that was down for half an hour
  would remove its whole log in its first second, and a second crash would lose the hour.
- A log that ends before its checkpoint is a loss, even if `state` is as old as the log.
- A checkpoint is written 3 s after it is taken. A restart seals the last 3 s again for cuts that are under way, and cannot go back
  behind its checkpoint.

**Promise 2** does not rest on a checkpoint: one holds only batches that the log has synced. A test takes the files before and after
each round of maintenance, in the mixtures that a crash can leave, half-written checkpoints included. It starts a site on each, and
checks every sum and every idempotency key.
