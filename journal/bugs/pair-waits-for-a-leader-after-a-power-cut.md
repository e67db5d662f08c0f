# After both members lost power, a pair could answer 503 until a coordinator led

It was a known issue, which had been found by reading the code.

**The cause.** The two disks sync side by side, so the last write may have reached only the standby's. The longer log wins, and only a leader can make the standby active.

**The fix.** The active member copies that one write, within 2 s of their meeting. The logs are then tied, and the set need not change. A log that lacks more is an old one, and still gives way. The model has this step.

**The test.** `two_members_go_on_with_no_coordinator_after_a_loss_of_power_has_left_the_standby_one_write_ahead`.

**Still open.** A member must reach the leader itself to change the set, since no other coordinator relays what it asks. That was not attempted.
