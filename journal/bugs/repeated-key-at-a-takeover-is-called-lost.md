# A repeated key at a takeover was called lost input

Found by the outside review of a8ed07c0, on real processes.

**How it showed.** Shippers sent each batch to both members. After a pause of the active one, the rules had `lost_input` for a window, although the sum was exact.

**The cause.** A member that had been deposed went on to write the repeats of its failed group as a second group, and two groups that are cut away prove a loss.

**The fix.** It writes nothing more, and those requests are in doubt as the first are.

**The test.** `a_member_that_is_deposed_writes_no_second_group_for_a_repeated_key`.
