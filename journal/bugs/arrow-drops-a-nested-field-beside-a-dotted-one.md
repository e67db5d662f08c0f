# Arrow dropped a nested field beside a dotted one

**Fixed.** Every column that holds a field is read.

Found by the outside review of ff81bee6, as `arrow_drops_a_nested_field_beside_a_dotted_one`.

**How it showed.** Failures had `http.status` in a struct, and successes in a dotted column. The rule was SAFE at 0, where NDJSON fired.

**The cause.** Each field had one column, the last.

**The fix.** A record takes the value of the last column that has one. A column of the field's own still wins over a map.

**The test.** `in_arrow_a_record_has_the_field_of_whichever_column_is_not_null`.

**The cost.** A body with over 32 columns for one field gets 413.
