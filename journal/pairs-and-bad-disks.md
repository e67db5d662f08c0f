# A pair's files, and what comes back from the other disk

The model of a pair has a list of numbers for a log. Kills, pauses and partitions held, and every loss that the outside review of a8ed07c0 found was in what that leaves out:
files, refusals, clocks, and the store's memory of a pair. [How a pair works](../docs/internals/pairs.md#bad-disks) has the rules that came out. No option that is marked "not built" was measured.

## A log that has lost its end

| Option | Outcome |
|---|---|
| Save the state with each group | Not built. It is a second fsync before each acknowledgement |
| A member that starts never leads before it has met its partner | Not built. A pair that loses power and gets one machine back would need an operator |
| **Note the position in a file of its own after each fsync, and do not sync that** | Chosen. A note that is old shows less and is never wrong, so it needs no sync. It is removed, durably, before a follower cuts its log |

After a real loss of power the note can be as old as the kernel's writeback, about 30 s, and the state then bounds it at 5 s as before. So it helps most where the machine stayed up, or the damage came later.

## A snapshot of the whole disk cannot be noticed from inside

Take a pair in sync, and a snapshot of member a's disk. No coordinator runs. In one history the pair then takes no batch, and in the other it takes 150. Both members lose power. Member a starts on the snapshot, a coordinator starts, and b stays down.
Every byte that a and the coordinator can read is the same in both. In the first, the right answer is to go on, and that is the ordinary case of one machine that does not come back. Reporting a doubt there would hold back every page of the site for a window, so the pair goes on.
`an_old_disk_that_goes_on_before_it_has_heard_anyone_is_found_to_lose_a_batch` shows the second history. What can be done is to count the batches again when b returns, and to [ask the shippers](bugs/snapshot-of-a-whole-disk-is-trusted.md).

## Counting batches again

| Option | Outcome |
|---|---|
| Mend the hole in place, and recover again | Not built. A checkpoint that was taken since has passed over the hole, and cannot be dropped once a long window has outlived the log. After a snapshot, the positions belong to other batches |
| **Take them again as a backlog, with their old dates** | Chosen. Sealed ticks stay as they were, so old cuts can still be audited, and one way serves damage, snapshots and accepted losses |

Three things could count a batch twice:

- **Its shipper has sent it again.** The standby looks for its key in the log, and the writer knows the keys too. A batch without a key is given one, from its position, tick and bytes.
- **A checkpoint had counted it before it was damaged.** So the state says which part of each hole is uncounted.
- **The standby still has it at its old position,** and takes over. So it spoils those frames in its own copy, once it has saved them beside the log.

A tester found that a member which returned after the log had aged deleted its extra batches unseen, since only segments that the active member still has are compared. So the state says where the log ended when its member went on alone,
and a follower takes the batches that it had confirmed beyond that for strays. Batches that had already left the returning member's own log do not come back.

A single last group that the active member lacks is still dropped, unless it is in a hole. It may have been refused.
The doubt at first stayed when the batches were back. It [now ends](bugs/loss-outlasts-its-batches-return.md) if the partner can show that it had them all.

## Files that something else has changed

| Option | Outcome |
|---|---|
| Judge each file by its content | Kept only for a start. An old copy is sound, and would replace the standby's newer one |
| A member that finds any damage starts over, and leaves the set | Not built. An active member whose partner is still catching up would give up a window that only its memory has |
| **A process remembers the inode, length and time of what it wrote** | Chosen. A `touch` costs one needless copy from the partner |

## The watchdog

Timing the writer's whole turn would have needed no change to any call, but copying a window of a million keys is no hung disk. A thread that probes the disk would miss a hang at one file.
So each call is timed, large files piece by piece, in the few functions that touch the disk.

## What it costs

**Acknowledgements** wait for no new sync and no new message. Each group adds about five calls at each member, to look at the open segment and to note the position.
A loop that appends 2 kB and syncs it ran with and without those calls in turn, three times, on a busy machine with ext4. The calls took 81 to 86 µs from Python. The median of the whole was 3.99 ms either way, so on that disk the note does not slow the next sync.
Release builds were not compared.

**Availability:**

- A member whose log has lost its end, or whose checkpoint is missing, now waits for its partner or for `accept-loss`. It used to go on without those batches.
- Any call to the disk that takes a second now costs a takeover, where only the log's and the state's did.
- If the leader changes between `accept-loss` and its commit, or the waiting member restarts, the command must be given again.
- A member that starts asks its partner for the files that it lacks. If the partner is paused, that start takes 0.5 s longer.
- After an edit, the active member's reports wait for one round with the standby.

`checks/pairs.py --seed 81` played its ten faults of disks, power and restores at each member of a development build, on four cores beside a compiler. It had no complaint about 35,772 answers, and after a single fault input stopped for at most 0.40 s.

## Not mended

- **A far pair's takeover can outlast the lease.** [The earlier page](pairs.md#a-pair-that-is-far-from-the-leader) has the options. None was tried again.
- **Slow queries beside handovers** did not repeat. Across 20 stops and kills of the active member, 29 queries took at most 2.0 s, and none left the pair out. That was one pair on an idle fleet, so it does not rule them out.
- **The simulated pair that never came into sync** did not repeat either, in its own seed or in 280 new ones. Its cause is still unknown.
