# An imported least count moved to the shorter window

**Fixed.** Found by the outside review of ff81bee6. Its script is `imported_least_count_moves_to_the_shorter_window`.

**How it showed.** The rule was SAFE with half of the requests failing.

**The cause.** `min_records` is about the longest window that is left in the value.

**The fix.** The count becomes `min_records` only if the rest has its window.

**The cost.** A quantile whose least count has a longer window is skipped, since a quantile must be a rule's whole value.

**The test** is `a_least_count_keeps_its_own_window`.
