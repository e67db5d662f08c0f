# After a restore, a webhook is told to close a page that still fires

**Fixed.** Found by the outside review of a8ed07c0.

**How it showed.** A healthy site had restarted 20 s before a restore. `SafezoneGeneration` opened and resolved at once, so the receiver closed its old pages. A failing customer had no new one for two minutes.

**Cause.** [The closed hole](closed-hole-counts-for-a-window.md) explained the crossing. And the review of a generation counted as done although a crossing had no page.

**Fix.** Such a site explains nothing now. One that restarted under a lease ago still may, so the review also waits while any seen value is across with no open page.

**Test.** `the_review_after_a_restore_is_not_done_while_a_crossing_has_no_new_page`.
