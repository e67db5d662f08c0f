# An old status was served too long if its wait began late

**Fixed**: it is now late, and no longer wrong. Found by [the simulator, with a leader that stalls](../holding-the-sites.md).

**How it showed.** A leader is busy for 8 s just after a key has turned, under a `for` or a `keep_firing_for` of 9 s. The key was still served as SAFE 1.4 s past its deadline.

**Cause.** Sites keep a tick's keys for 4.5 s, so the wait begins at the oldest tick that they still have. Statuses were served until that wait's end, although the true one had ended earlier.

**Fix.** A monitor remembers the ticks that it has lost in this way. For how long statuses may be served, a wait that began just after them counts from their start (`monitor/validity.rs`).
To backdate the wait itself could page early. To doubt the key would cover `for`, but nothing can doubt a recovery.

**Cost.** The whole rule answers 503 from that deadline until the wait ends, which is at most as long as the ticks that were lost. The page is as late as it was.

**Test.** `a_status_is_not_served_past_its_deadline_because_its_wait_began_late`.
