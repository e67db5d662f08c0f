# `tail` joins half a line, whose end was dropped, to the next line

**Open.** It is fixed for JSON only. Found by a tester of the fixes, with the script `tail_glues_a_dropped_half_line_to_the_next_line`.

**How it shows.** The copy that `copytruncate` makes ends in half a line, whose end is written before the truncation. The emptied log's first whole line is then rejected: 199 of 200 count. It came with c2c4382e, and ff81bee6 counts 200.

**Cause, by reading.** `tail/chain/batches.rs` joins the half to whatever comes next, even a line that is whole by itself.

**Fix for JSON.** Half a line of JSON is not joined to a line that is a whole object. It goes alone, and the site counts it as rejected.

**Test.** `half_a_line_whose_end_copytruncate_dropped_costs_no_other_line`.

**What is open.** Lines of text are still joined, since the end of one may pass for a whole line. No test shows that.
