# A run of edits of labels keeps a narrow line full, and a keyed rule UNCERTAIN

**Partly fixed.** `1551cbac` has it too.

Found by a sweep of the simulator.

**How it shows.** In seed 950273740, four sites have failing keys with random names of 1,000 bytes, and their labels are edited several times a second for some seconds. The line into the coordinator stays full for 35 s.
A keyed rule is UNCERTAIN for 27 s more than a lease beyond any fault, which the checker calls wrong. In the shrunk plan that is 3.4 s.

**The cause.** Each edit starts the rule afresh, and each site then sends its names again: 21 KB each, which takes this line about 2 s. The next edit waited for only 1.75 s, so no start was finished.
The edits queue behind each other, so those of 7 s took 35 s to make. It is the cause of [the rule that a new leader could not serve](bug-edits-in-a-row-keep-a-new-leader-from-serving.md).

**The fix,** and its cost, are the same: after an edit that has cut a start short, the next waits up to 2.75 s. The seed's 27 s of needless doubt are now 0.5 s.

**What is still open.** The shrunk plan still fails under some of its timings. It passed under all five when edits waited 3.5 s, but the API gives an edit only 3 s, so that was not kept.
The cure is for a monitor to take over the streams of the one before it, which is a large change.

**The test.** The plan `edits-of-labels-keep-a-narrow-line-full` is marked as a known failure.
