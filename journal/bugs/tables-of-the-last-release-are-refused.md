# The strict reader refused tables that the last release had saved

**Fixed.**

**Found by** a tester of the fixes, with `tables_of_the_last_release_are_refused`. It was never released.

**How it showed.** A note of two lines with a comma was refused, and so was `99.999%` beside `"80,8080"`. A stored row for a value that its category had lost blocked edits of its rule.

**Cause.** [The checks](unclosed-quotes-swallow-rows.md) took prose for a row and a list for a decimal comma, and held stored rows to the rule for new ones.

**Fix.** A line with a space after a delimiter is like a row only if the header has one. Two digits before a comma and four after it are no sign of decimals. Only a new row is refused because no key can match it, and a rule gets a warning of a stored one.

**Test.** `a_note_of_two_lines_and_a_list_of_ports_leave_no_doubt` and `a_row_that_no_key_can_match_is_refused`.

**Cost.** An old file that truly can be read in two ways is still refused, by its line.
