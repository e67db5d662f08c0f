# A storm that begins at a takeover is in doubt until it fires, although its keys fit

**Fixed.** In [the ledger](../ledger.md) a query has no bound, so no key is given up. `keys_that_cross_at_a_takeover_are_never_in_doubt` tests it.

Found by a reviewer who tried to break the fix for [past ticks that overfill a query](past-ticks-overfill-a-query.md).

**How it shows.** A query has room for 20 rows, and 12 or more keys of a rule with `for = "5s"` cross just as the leader is lost. The rule is UNCERTAIN with `too_many_groups` until they fire, which they do in time.
At 800 sites that takes some 8,000 keys.

**Cause.** Each key that has changed sides is needed at three ticks, so they take three queries or more. Those that the second query leaves out are overdue by then, and are given up.

**What was tried.** A key that is owed its past forgets that if the next query has no room for it, and may be asked for without its past again. Keeping the mark saved one query in five at best, and no doubt, so it was taken out.
A larger query would bound the leader's work in one step no longer.

**Test.** `keys_that_fit_into_a_query_and_cross_at_a_takeover_are_never_in_doubt` is expected to fail.

**What else was weighed.** A calm key of a rule with `for` could be given up at the next beat, and not 0.6 s before it. That would pass the test, but only helps a takeover that comes early in a beat. Any later, and a second takeover
could no longer ask for the tick at which the key crossed, so a doubt would become a SAFE that is served too long. Seed 950037672 seems to be the same bug, on a line that was full. It is saved as `storm-at-a-takeover-doubts-older-keys`,
which failed under half of its timings, and has passed under 60 since [reminders no longer fill the line](reminders-fill-the-line.md).
