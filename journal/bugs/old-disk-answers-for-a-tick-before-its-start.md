# An old disk answered for a tick from before its start

**Fixed.** Seen once in 23 runs of `checks/promises.py --short` on busy cores. That run's record was not at hand, so the match rests on reading its judge.

**How it showed.** A site had just returned on an old copy of its disk. A partial cut named its old log and no batch, and an incident ended on that.

**Cause.** A process seals the last 3 s again as it starts, and the leader asks it for any tick that is still owed. An old copy has the same log id until the leader renames it.
So its empty window passed for what that log had held just before the site died. The judge excuses every later tick, so this is the only way to its complaint.

**Fix.** A cut is void if it names a log that has been rolled back, and its tick is from before the copy started. Plain cuts, rounds and queries all pass through `source_of`, which decides that.
A void cut is never stored, and ends nothing.

**Cost.** The partial finding waits for the next tick, or under a keyed rule for the next one that has groups.

**Test.** `an_old_disk_does_not_answer_for_a_tick_at_which_its_log_had_other_batches` stores the untrue cut without the fix. None of 1,152 variations of it ended an incident, so that half was not reproduced.
By reading, it takes last sums of the same tick or a later one: `Monitor::judge` then takes the cut to be from before the loss, and lets nothing stand in.

A tester of the core also saw such cuts at f9bd6531, three of them with wrong values.

**What stays.** From its start until its log is renamed, the copy still answers under the old id. Those cuts are partial, say `lost_input`, and are true of the batches that the copy has.
