# A pair with two bad disks lost batches that one of them had

Found by the outside review of a8ed07c0, on real processes.

**How it showed.** A log that had lost its end led without those batches, and if only its last write was lost, nothing reported it. Batches that a lone member had lost to damage or to a snapshot stayed lost when its partner returned with them.

**The cause.** How far a log had reached was saved only every 5 s. And a returning member's extra batches were only set aside.

**The fix.** See [the design](../pairs-and-bad-disks.md): each member notes its position at each write, and a returning member hands its extra batches in.

**Still open.** A member that starts alone on a snapshot of its whole disk is trusted until its partner is back. The design has the two histories that look alike.

**The test.** `a_log_that_has_lost_only_its_last_group_is_damaged_at_either_member`, `batches_that_damage_has_taken_count_again_once_unless_a_checkpoint_has_them` and `the_batches_that_a_snapshot_lacks_count_again_once_the_partner_is_back`.
