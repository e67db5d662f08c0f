# A stream was 53 ms late when the leader lost the store beside a paused standby

**Open.**

**How it shows.** One standby is paused, and the leader loses the store and then its sites. In the plan `leader-loses-the-store-beside-a-paused-standby`, which is marked as a known
failure, one client gets a recovery 53 ms after its deadline.

**What is known.** The other standby takes over and stores the recovery 0.4 s before the deadline, so the election is not late. The likely cause, which was not confirmed, is that a
streaming client moves to the paused standby and waits there for a second before it moves on. The three other timings that were replayed pass.

Since reminders shifted the simulator's delays, the plan passes, and so do 300 of its timings. That is no sign of a fix: at `928f132`, too, only its own timing failed of 150.
Nothing was done about the cause, and [two plans that probably share it](bug-three-rare-late-seeds.md) still fail, so it keeps its mark.

**What was tried.** No fix was. A client could leave a silent stream sooner only if every stream sent its comments more often.
