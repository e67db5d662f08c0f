# `explain` divided a shortened rate by the whole window

**Fixed.** Found by the outside review of ff81bee6. It is c13 in the list of weakened promises.

**How it showed.** Ten minutes of records under `[1h]` gave a sixth of the rate.

**Cause.** The window's length is a constant in the compiled formula.

**Fix.** For an explanation, that constant becomes the time that was read.

**Test.** `a_rate_is_divided_by_the_time_that_was_read`.

**Cost and limits.** The rows are still ranked by the rule's own formula.
