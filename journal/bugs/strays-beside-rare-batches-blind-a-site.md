# Stray lines beside rare batches kept a site UNCERTAIN

**Partly fixed.** Found by a tester of the fixes, with `strays 15 junk`. ff81bee6 is right.

**How it showed.** One shipper sent 2,000 good records every 15 s, and another two malformed lines a second. Once a failure had ended, its rule was UNCERTAIN with `input_blocked`, and its page stayed open. Batches every 10 s or less were not affected.

**Cause.** [Rejected records](rejected-records-resolve-a-page.md) were weighed against only the last 10 s, so between batches the strays were most of the input.

**Fix.** A batch that follows a pause of 10 s to five minutes is spread over twice that pause, and rejected records must outweigh its share. So they count once they come half as fast as the good ones do on average.
The share never ends a gap, and is forgotten once good input has gone on for 10 s.

**What was weighed.** Remembering the whole batch would let one backlog hide a change of format for minutes.

**Tests.** `stray_lines_beside_a_shipper_that_sends_every_15_s_blind_no_site`. From the other side: `rare_batches_that_are_rejected_blind_a_site_beside_strays_too`, `a_rare_batch_is_forgotten_once_the_next_is_a_whole_pause_late` and `a_backlog_does_not_hide_that_the_input_after_it_is_rejected`.

**Cost.** If such a shipper's batches fall under half their size as they turn malformed, the site can be blind one pause later than it was.

**What is left.** After a site's start, the first batch has no pause before it, and looks like input that has stopped. So the strays are a gap until the second.
`stray_lines_are_no_gap_after_the_first_batch_of_a_shipper_that_sends_every_15_s` is expected to fail.
