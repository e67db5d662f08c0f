# A clone keeps a site on an old disk from getting its new log id, which prolongs the doubt

**Open.**

Found by a sweep of the simulator.

**How it shows.** In seed 950181172 a site restarts on an old disk while there is no leader, and is then cloned. Its rule is UNCERTAIN with `lost_input` until a window after the clone stopped.
The checker allows a lease and 3 s, which is 2 s less, and calls that wrong. Nothing untrue is served.

**The cause.** The next leader hears two new processes, and believes neither while both run. Only when the clone stops, at 66.9 s, does it take the site's report and order the repair of its log.
No cut can name what was acknowledged under the old log id, so the rule is whole a window after that, at 77.0 s.

**Why it is not fixed.** The leader cannot order the repair sooner, as it does not know which process is the site, and to say SAFE sooner would name an untrue cut.
[The guarantees](../docs/guarantees.md#what-is-not-promised) do not promise trust within a window of a new log id. The checker does not count the window from then when a clone has held the id up. It was left as it is.

**The test.** The plan `clone-and-an-old-disk-are-doubted-too-long` is marked as a known failure.
