# A string that was edited into a category was misread from the log

**Fixed.** A logged value is converted by the decoder's own code, or is a gap.

Found by the outside review of ff81bee6, as `field_edited_to_a_category_misreads_the_log`.

**How it showed.** Half of the records had `"504, 502"`. After the edit they counted as `other`, and the rule was SAFE at 0 where it was 0.5.

**The cause.** The log's translation compared texts letter for letter. The decoder also reads lists of statuses, and matches numbers by value.

**The fix.** `Retyping` reads everything that a logged text can have come from with both versions of the field. The value is known only if they all agree. Fills, audits and `explain` share that.

**The test.** `a_field_of_another_type_is_read_from_the_log_as_on_arrival_or_is_a_gap`.

**The cost.** A category of statuses that becomes a string is `lacks_field` for a window.

**Its sibling.** Where the old rule had the same sums, those were still carried over by their text, with no look at the log. They no longer are if the category lists a number, so a window beyond the log is `short_log` after such an edit.
`sums_that_are_older_than_the_log_are_kept_across_a_change_of_type_only_if_their_texts_mean_the_same` shows it.
