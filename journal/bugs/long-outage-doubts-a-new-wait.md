# After a long outage of the coordinators, a value that crossed meanwhile is UNCERTAIN, and not pending

**Open.** Take two worlds with `for = "1m"` and no leader for 70 s, in which a site restarts and so has no past ticks. In one the value crossed 40 s ago, and in the other 70 s ago. The next leader gets the same sums and the same store. The first alert is pending, and the second is due, so SAFE would hide it. Both are therefore UNCERTAIN with `unknown_past`, by [the one rule for an unknown past](../../docs/internals/incidents.md#the-unknown-past). The test is `a_value_that_crossed_during_a_long_outage_is_uncertain_until_it_fires`.

The rest of this page is from before that.

Found by a person or a test that was not recorded.

**How it shows.** Every coordinator is down for about as long as a rule's `for`, and the store is intact. A value that is across when they return is UNCERTAIN with `unknown_past` until it is back or fires.
So is one whose `for` is under a lease and [was interrupted](for-goes-on-over-a-forgotten-dip.md) by an outage of some seconds.
The guarantees allow that only for a store that has gone backward. The checker allows it after any loss of every coordinator.

**The cause.** A backup from the last term looks just like a store that nobody has written to since.

**What was tried.** [Reminders](recent-backup-calls-a-firing-alert-safe.md) show that a store has gone backward, but their absence does not show that it has not: none is sent for a wait, or for a long `for`,
since that broke a bound on traffic. To drop the doubt without them would bring back a SAFE that lasts for all of a long `for`.

Only the sites could show that no leader ran during the gap, by saying since when they have had no link. One that has restarted cannot, and a leader may have paged a partial finding without those that can.
That would trade a doubt that delays nothing for a new way to say SAFE wrongly, so it was not built.

**A sibling.** The same doubt follows [a run of leaders that judged nothing](takeovers-on-a-full-line-restart-waits.md), for a value that crossed before the last ticks that the sites keep. No node knows for how long it has been across.
`a_key_that_crossed_within_a_run_of_leaders_is_pending` is expected to fail.
