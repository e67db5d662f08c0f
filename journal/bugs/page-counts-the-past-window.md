# A page of a comparison with the past said "0 records"

**Fixed.** Found by a tester of the connectors, with the case `offset`.

**How it showed.** `rate() - rate() offset 20s` paged at 5.2 with "0 records".

**The cause.** A page took a rule's first sum, which is the count in its farthest window.

**The fix.** If that window has an offset, the page takes the count of the longest that has none.

**The test** is `a_comparison_with_the_past_gives_the_records_of_the_present`.

**The cost.** A rule that keeps no such count, such as `sum(x) - sum(x) offset 1h`, gives no `records`, and its keys are not ranked by them in a storm.
