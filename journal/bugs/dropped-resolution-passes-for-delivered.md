# A page could stay open at a webhook for good, after a long stop, a failover and a flood

**Fixed.** It came with [the fix for a backup's resolution](backup-resolves-while-uncertain.md), and was never released.

Found by the pager's randomised test, in the review of the fix for [a gap in the history](gap-pages-a-finished-incident.md).

**How it showed.** In seed 922 of the pager's randomised test with long stops. A resolution was withheld, and was dropped because its key fired again. The leader was lost before its next checkpoint.
The key recovered, and its rule had too many pages waiting. The webhook was never told, and held the key open.

**The cause.** The record of the webhook's progress no longer listed the dropped resolution, so the next leader took it for delivered. To that leader the second incident was one that the receiver had never heard of, which may be given up whole.

**The fix.** The record lists a dropped resolution until its rule's next page leaves, which is after a checkpoint. It already did so for pages that are given up in a flood.

**The test.** `a_resolution_that_was_dropped_does_not_pass_for_delivered_under_the_next_leader`.

**What it cost.** Nothing.
