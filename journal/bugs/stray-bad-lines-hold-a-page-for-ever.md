# Stray malformed lines hold a page for as long as they come

**Open.** Found by a tester of the site's fixes, with the script `stray_bad_lines_hold_a_page_for_ever`. It came with 5be9e652, a part of [the fix for rejected records](rejected-records-resolve-a-page.md).

**How it shows.** One shipper sends good records every 2 s, and another a malformed line every 0.4 s, which is 0.5% of the input. Four windows after an incident, the rule is still UNCERTAIN and its page open. In a total outage with such a line every 1.5 s, a low count paged after 44 s, against 9.6 s before. Each was run once.

**Cause, by reading.** The gap goes by single ticks, with no share and no least count. So each second between two good batches becomes a gap, and those cover most of the window.

No test shows it.
