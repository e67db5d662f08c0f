# A run of edits of labels keeps a narrow line full, and a keyed rule UNCERTAIN

**Fixed.** [Edits reconcile](../edits.md#edits-reconcile), so a site sends its names again only to a monitor that it has just joined.
The plans `edits-of-labels-keep-a-narrow-line-full` and `edits-on-a-narrow-line-make-a-plain-rule-uncertain` show it.
Under another timing the second has keys that are late before any edit, since [their names fill the line](state-outgrows-the-line.md). That is kept as `long-names-are-late-on-a-narrow-line`.

## Before that

Found by a sweep of the simulator.

**How it shows.** In seed 950273740, four sites have failing keys with random names of 1,000 bytes, and their labels are edited several times a second for some seconds. The line into the coordinator stays full for 35 s.
A keyed rule is UNCERTAIN for 27 s more than a lease beyond any fault, which the checker calls wrong. In the shrunk plan that is 3.4 s.

**The cause.** Each edit starts the rule afresh, and each site then sends its names again: 21 KB each, which takes this line about 2 s. The next edit waited for only 1.75 s, so no start was finished.
The edits queue behind each other, so those of 7 s took 35 s to make. It is the cause of [the rule that a new leader could not serve](edits-in-a-row-keep-a-new-leader-from-serving.md).

**The fix,** and its cost, are the same: after an edit that has cut a start short, the next waits up to 2.75 s. The seed's 27 s of needless doubt are now 0.5 s.

**What is still open.** The shrunk plan still fails under some of its timings. It passed under all five when edits waited 3.5 s, but the API gives an edit only 3 s, so that was not kept.
The cure is for a monitor to take over the streams of the one before it, which is a large change.

## Rules without keys are in doubt too

Found by a tester who tried to break that fix, on real processes. `e27d5a00`, from before the fix, has it too.

Four sites had 500 failing keys with names of 200 bytes, and shared a line of 800 kbit/s. During a run of edits of labels they went missing for every rule. A rule without keys crossed, and was not FIRING for 13 to over 20 s.
Its partial finding was across after 1.4 to 5.6 s, and pages were not recorded. With no edits it fired within 1 s. That breaks the promise that an edit of other rules excuses nothing.

The cause is probably the same, and was not traced. No fix was tried for this case.
