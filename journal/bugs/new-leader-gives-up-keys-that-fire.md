# A new leader gives up keys that fire, if they do not fit into one query

**Fixed.** In [the ledger](../ledger.md) a query has no bound, so no key is given up. The plan `new-leader-gives-up-keys-that-fire` tests it.

Found by a sweep of the simulator.

**How it shows.** A query has room for 9 rows, 15 keys fire, and the leader is lost. The new one asks for them in turn. Those whose turn has not come are UNCERTAIN with `too_many_groups` for up to 0.4 s, and then FIRING again,
although some are old enough to be owed an answer. No page resolves. At 800 sites it would take more firing keys than a query has room for, which is many thousands.

**The cause.** A new leader takes its keys to have been settled at the beat before its first round, and gives up one that is left out of a query 0.6 s before its status would be 3 s old, since a read lease is granted ahead.
That is 0.9 s after the first round's own beat, so after a takeover it leaves time for one or two queries. The keys that fire take turns by site, so the oldest need not all be in those.

**What was weighed, and not built.** Until a rule's first statuses no read lease covers it, so the leader could wait those 0.6 s, as it does for a rule with a long `for`. But the rule is not served until every key is settled or given up,
so in a flood that would make every watched key 0.6 s later after a takeover, for which the time budget has no room.

**The test.** The plan `new-leader-gives-up-keys-that-fire` is a known failure.
