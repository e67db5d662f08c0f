# A longer window forgot a dropped backlog, and paged for steady traffic

Found by the outside review of a8ed07c0.

**How it showed.** A `tail` was down for 40 s under a window of 10 s, so the site dropped 30 s of its backlog. The window was then edited to a minute, and the rule paged for low traffic.

**The cause.** A dropped batch's interval counted as covered. Holes and stretches of malformed lines were also forgotten as they left the longest window, while the log that fills a longer one reaches further back.

**The fix.** The interval of a dropped batch is a hole. The last 512 holes and 256 such stretches that no rule reaches are kept apart, where they cost nothing at each tick, and come back with every edit.

**The test** is `a_longer_window_lacks_what_was_dropped_skipped_or_malformed_before_the_edit_also_after_a_restart`.
