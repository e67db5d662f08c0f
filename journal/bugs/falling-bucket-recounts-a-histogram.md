# One falling bucket counted a histogram's whole past again

**Fixed.** Found by the outside review of a8ed07c0, with the script `one_falling_bucket_recounts_a_whole_histogram`.

**How it showed.** A bucket was one less for a moment. A million old requests counted as new, and a firing ratio was SAFE for a window.

**Cause.** Any fall of a bucket was taken for a restart.

**Fix.** Only a fall of the count resets the whole, and the count is the greater of `_count` and the last bucket. A bucket that falls, or leaps back, is treated as one that has just appeared. A sum that falls counts from 0, as in Prometheus, unless the bounds show that observations can be negative.

**Test.** `a_bucket_that_falls_and_comes_back_changes_no_count` and `a_last_bucket_or_a_sum_that_falls_alone_resets_nothing_else`. The test of a torn histogram expected the old reset, and now has one in which the count falls.

**Cost.** A restart after which the count has already passed its last value loses that value, as it does for a counter.
