# A page was 11 s late if the leader lost etcd just after storing the alert

**Fixed.** Its reproduction is `leader_loses_store_after_commit`.

Found by [the outside check](../independent-check.md), as its finding AN, and then taken up by the outside review of `010f926`.

**How it showed.** The leader was cut off from etcd right after it stored FIRING. Streams had the alert at once, but on-call was paged 11 s later, and a crossing of 5 s was never notified.

**The cause.** A page waits for the store, to be saved and to pass the fence. A leader gave way only when a commit stalled, and this one had nothing to commit until its next routine write.

**The fix.** While any call that pages depend on has waited for 100 ms and four round trips, the leader makes commits (`Replica::testing_the_store`). If those stall, a standby takes over as usual. On loopback the page then came after 0.9 to 1.0 s.

**The test.** `a_leader_whose_pages_wait_for_the_store_is_made_to_commit`.

**What it cost.** Up to ten small commits a second while the store is slow or a large note is being written.

**Review.** The test fails with the fix taken out.
