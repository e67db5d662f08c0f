# A run of edits of labels keeps a narrow line full, and a keyed rule UNCERTAIN

**Open.** It is shrunk but not traced, and no fix has been tried. `1551cbac` has it too.

Found by a sweep of the simulator.

**How it shows.** In seed 950273740, four sites have failing keys with random names of 1,000 bytes, and their labels are edited several times a second for some seconds. The line into the coordinator stays full for 35 s.
A keyed rule is UNCERTAIN for 27 s more than a lease beyond any fault, which the checker calls wrong. In the shrunk plan that is 3.4 s.

**The likely cause.** Each edit starts the rule afresh, so its names may cross the line once for each edit. That would make it a form of [the state that outgrows the line](bug-state-outgrows-the-line.md).

**The test.** The plan `edits-of-labels-keep-a-narrow-line-full` is marked as a known failure.
