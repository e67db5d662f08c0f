# Edits in a row keep a new leader from serving a rule whose keys need many queries

**Open.**

Found by a sweep of the simulator.

**How it shows.** In seed 950150770 a leader begins a new term as a site turns hostile, amid a run of edits of the fleet. Under the simulator's tiny bounds, a query has room for three to six of the rule's keys.
The rule gets 503, and an open stream holds its old FIRING for 8 to 13 s after UNCERTAIN was due.

**The cause.** A new leader serves a keyed rule once each key has been settled. Each edit starts the rule's monitor afresh, and waits for a monitor that is starting for at most 1.75 s.
Here the keys need longer than that, so the monitor was started again every 1.75 s, and no start was finished until the edits had ended. With the real bounds a query has room for 32 million sums over all sites.

**What was tried.** [One cause of the slow start](bug-same-keys-fill-every-query-while-a-site-is-missing.md) is fixed, which mends the shrunk plan and not the seed.
The rule's own UNCERTAIN was also stored as soon as the start was overdue. That mended one of eight timings, since no client is given a status until the rule is served. It was not kept.

**What is left to try.** To serve the rule before its keys are restated would leave firing keys out of its list. To make edits wait longer would let one slow rule hold up the edit that mends it.
A monitor could take over the cuts of the one before it, if its sites are the same.

**The test.** The plan `edits-in-a-row-keep-a-rule-from-being-served`, which is the whole seed, is marked as a known failure.
