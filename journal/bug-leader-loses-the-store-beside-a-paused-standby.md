# A stream was 53 ms late when the leader lost the store beside a paused standby

**Open.**

**How it shows.** One standby is paused, and the leader loses the store and then its sites. In the plan `leader-loses-the-store-beside-a-paused-standby`, which is marked as a known
failure, one client gets a recovery 53 ms after its deadline.

**What is known.** The other standby takes over and stores the recovery 0.4 s before the deadline, so the election is not late. The likely cause, which was not confirmed, is that a
streaming client moves to the paused standby and waits there for a second before it moves on. The three other timings that were replayed pass.

Since reminders shifted the simulator's delays, the plan passes, and so do over a hundred more of its timings. Nothing was done about the cause, so it keeps its mark.

**What was tried.** No fix was. A client could leave a silent stream sooner only if every stream sent its comments more often.
