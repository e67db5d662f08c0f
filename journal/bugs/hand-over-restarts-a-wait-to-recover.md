# An edit or a failover started `keep_firing_for` again

**Fixed.** It came in with [the fix for a store that goes back](keep-firing-ends-early-after-a-rollback.md), and was never released.

Found by a person or a test that was not recorded.

**How it showed.** An alert that was waiting to recover fired for all of its `keep_firing_for` again after an edit of its `for`, after an edit or a failover just as a site restarted, and after a slow failover
between coordinators that are far apart. Eight such events were tried at eight instants each, on three kinds of rule, two cadences and two beats. The wait started again in 62 of those 768 stories.

**The cause.** Every new monitor doubted the waits that it was handed, and ended one if the sites no longer had each tick since. But an edit hands them over in memory, and a coordinator that has kept running restores what the store forgets.

**The fix.** Only a leader that has started on the store doubts them, and its successors until every rule has been judged. An edit passes that doubt on, and casts none.

**The cost.** None.

**The test.** `a_wait_to_recover_survives_edits_and_a_slow_failover`.
