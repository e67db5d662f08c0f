# `tail` joins half a line, whose end was dropped, to the next line

**Fixed.** Half a line is joined to nothing: `half_a_line_is_sent_as_cut_short_after_a_truncation_and_spoils_no_other_line`. [The connectors](../connectors.md) has the design. What follows is from before that.

Found by a tester of the fixes, with the script `tail_glues_a_dropped_half_line_to_the_next_line`.

**How it shows.** The copy that `copytruncate` makes ends in half a line, whose end is written before the truncation. The emptied log's first whole line is then rejected: 199 of 200 count. It came with c2c4382e, and ff81bee6 counts 200.

**Cause, by reading.** `tail/chain/batches.rs` joins the half to whatever comes next, even a line that is whole by itself.

**Fix for JSON.** Half a line of JSON is not joined to a line that is a whole object. It goes alone, and the site counts it as rejected.

**Test.** `half_a_line_whose_end_copytruncate_dropped_costs_no_other_line`.

**Fix for text.** The end of a line may pass for a whole one. So the two are kept apart only if the second is a record alone, and is none when joined.
The test is `half_a_line_of_text_is_joined_to_its_own_end_and_spoils_no_other_line`.

**Limit.** If both readings are records, the line counts once, and its first fields may have the half in front.

`half_an_address_whose_end_was_dropped_is_no_part_of_the_next_line` shows what is left, and is expected to fail.
