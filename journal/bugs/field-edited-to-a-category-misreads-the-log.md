# A string that was edited into a category was misread from the log

**Fixed.** A logged value is converted by the decoder's own code, or is a gap.

Found by the outside review of ff81bee6, as `field_edited_to_a_category_misreads_the_log`.

**How it showed.** Half of the records had `"504, 502"`. After the edit they counted as `other`, and the rule was SAFE at 0 where it was 0.5.

**The cause.** The log's translation compared texts letter for letter. The decoder also reads lists of statuses, and matches numbers by value.

**The fix.** `Retyping` reads everything that a logged text can have come from with both versions of the field. The value is known only if they all agree. Fills, audits and `explain` share that.

**The test.** `a_field_of_another_type_is_read_from_the_log_as_on_arrival_or_is_a_gap`.

**The cost.** A category of statuses that becomes a string is `lacks_field` for a window.

**What was weighed.** Sums that are older than the log are still carried over by their text, in `rules/src/sums/meaning.rs`. That was read and not reproduced. It would take a window of over ten minutes, and lists of statuses in a field that changes its type.
