# Edits in a row keep a new leader from serving a rule whose keys need many queries

**Fixed.** [Edits reconcile](../edits.md#edits-reconcile), so an edit of the fleet no longer cuts a start short, and the longer wait described below is gone.
The plans `edits-in-a-row-keep-a-rule-from-being-served` and `edits-in-a-row-let-a-slow-rule-start` show it.

## Before that

Found by a sweep of the simulator.

**How it shows.** In seed 950150770 a leader begins a new term as a site turns hostile, amid a run of edits of the fleet. Under the simulator's tiny bounds, a query has room for three to six of the rule's keys.
The rule gets 503, and an open stream holds its old FIRING for 8 to 13 s after UNCERTAIN was due.

**The cause.** A new leader serves a keyed rule once each key has been settled. Each edit starts the rule's monitor afresh, and waits for a monitor that is starting for at most 1.75 s.
Here the keys need longer than that, so the monitor was started again every 1.75 s, and no start was finished until the edits had ended. With the real bounds a query has room for 32 million sums over all sites.

**The fix.** If an edit has cut a start short, the next one waits up to 2.75 s. The first edit that meets a slow rule, which may be the one that mends it, waits no longer than before.
The plan failed under 23 of its first 30 timings, and now under none of them.

**The cost.** In a run of edits beside a slow rule, an edit can take a second longer. The API gives it 3 s, so with a slow store it is likelier to answer 503, with "not stored yet, but may be".
A tester of the fix saw that for about every third edit of a run, with a store 300 ms away, and with two scripts that edited at once on a fast store. The command line's retry always succeeded.

**What else was tried.** [One cause of the slow start](same-keys-fill-every-query-while-a-site-is-missing.md) is fixed, which mends the shrunk plan and not the seed.
The rule's own UNCERTAIN was also stored as soon as the start was overdue. That mended one of eight timings, since no client is given a status until the rule is served. It was not kept.

**What is left to try.** To serve the rule before its keys are restated would leave firing keys out of its list. To make edits wait longer still would have the API time out on them.
A monitor could take over the cuts of the one before it, if its sites are the same.
