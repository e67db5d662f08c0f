# An edit that was followed by a takeover restarted a wait

**Fixed.**

Found by a sweep of the simulator.

**How it showed.** Sweeps with `--crowded` found two runs in which a key fired up to 14 s late. They are the plans `labels-and-a-takeover-restart-a-wait` and `shorter-lease-and-a-takeover-restart-a-wait`.

**The cause.** In the first, the new leader asked for no tick from before the last change of labels, although a stored wait needed those. In the second, the wait lapsed by a lease that had just been shortened.
Only the old leader's memory held the lease under which it was last seen.

**The fix.** A wait that has been handed over is asked for from its last tick. Its stored state says how long it may go without a finding, so an edit and a takeover pass that on in the same way.

**The test.** The two plans, which fail without the fix.

**What it cost.** A field in the store.
