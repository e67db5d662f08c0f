# A key fired again on an older cut when its region lost its only site and got it back

**Fixed.**

Found by a sweep of the simulator.

**How it showed.** A key of a rule by customer and region was firing. The region's only site was retired, which resolved the key on a cut of no site. The site was added again 0.6 s later,
and the key was FIRING on a cut from 0.3 s before the one that had resolved it. That cut is true, but the key's cuts are out of order. Two changes of a label did the same (seeds 880002373 and 900007130).

**The cause.** When no monitor had a key any more, the leader resolved it and deleted its state. The region's next monitor begins at the last beat, and nothing told it of the later cut.

**The fix.** Such a key keeps a state with the tick of that cut for a lease, as one does that [recovers between two rounds](takeover-pages-on-an-older-cut.md).
It is in the store, so it also holds across a takeover, and for an edit of `by` or `sites` that is taken back.

**The test.** The plans `returned-site-pages-on-an-older-cut` and `relabelled-site-pages-on-an-older-cut`. Both fail without the fix.

**What it cost.** One more write for each such key. If it comes back within that beat, it fires on a fresh cut, under a second later.

**How it was attacked.** A reviewer read for what could keep these states for good. Each is removed within two leases, also under edits without a pause and by a new leader. The earlier release takes one for a lost alert, and removes it.
