# An imported comparison with the past paged until there was a past

**Fixed.** Found by a tester of the connectors. Its script is `imported_surge_pages_everyone_for_a_whole_offset`.

**How it showed.** `now > 2 * an hour ago` paged for every key in the first hour.

**The cause.** A past with no series passed for 0.

**The fix.** The value [tests that the past has lines](../absent-series.md).

**The test** is `a_comparison_with_the_past_does_not_fire_before_there_is_one`.

**What that left.** One offset after `scrape` first starts, the past window is only partly filled, and the alert fires for a part of one window. With `[5s]` that was 1.5 s.
PromQL does the same on data that are as new. For records with no `__name__`, an empty past is still 0, since a log cannot tell it from a quiet one.
Requiring records in the past would miss the surge of every key that was quiet then, which is worse. Asking whether the key was ever seen would take a far longer window for each key.

`a_comparison_with_the_past_of_a_log_does_not_fire_before_there_is_one` showed what was left, and was expected to fail.

**The later fix.** [Sources now say what they cover](../sources.md). Each site says since when it has input, and no comparison pages while its past begins before all of them. A key that was quiet in a past that some site covered still pages.
The test is `a_surge_over_a_past_that_begins_before_all_input_pages_only_once_some_site_has_that_past`.
