# `audit` called a true alert forged if a site had lost an old segment

**Fixed.**

Found by a tester of the operator's tools, on real processes.

**How it showed.** A segment that had left every window was deleted, or cut in half. The site logged the loss as it started. `audit` of an alert from that time said that the logs contradict it, and exited with 1 where 3 is due.

**The cause.** An audit noticed damage within a segment, and segments that had been removed for their age, but no hole between two. The site gave what was left as the whole window.

**The fix.** If batches are missing between two segments, and may have been of the audited window, the site says that it has lost input.

**What it cost.** A window that only touches such a hole gets 3 too, where it could have been confirmed.

**The test.** `a_true_alert_is_not_contradicted_by_a_site_that_has_lost_its_segment_since_it_left_the_window`.
