# One series that was NaN made `scrape` drop the whole page

**Fixed in `scrape`.** Such a series says so in a record of its own, and `scrape` stays up: `a_series_says_so_at_each_reading_while_it_is_no_number`. [The connectors](../connectors.md) has the design. What follows is from before that.

Found by a tester of the connectors, with the script `one-nan-series-blinds-scrape`. ff81bee6 has it too.

**How it showed.** An exporter printed NaN or -1 for one database's counter. Half of another's queries failed, and Prometheus fired. The rule was UNCERTAIN with `source_down`, and paged nobody.

**Cause.** A wanted counter that was negative, infinite or no number made its page unreadable.

**Fix.** Only that series is left out, a histogram as a whole. The source is still down, so no rule is SAFE, but the others count and can page. When it has a value again, its gain has its true age.
If it never had one, it counts from there, and the site is told of a gap.

**Tests.** `a_series_that_is_no_number_hides_no_other` and `a_histogram_with_a_bucket_that_is_no_number_counts_nothing_twice`. They replace the line of `a_page_that_cannot_be_read_is_refused_whole` that required the refusal.

**Cost.** A share can page while a series of its divisor is unreadable, as a tester of the fixes showed with `nan-divisor-pages-a-share`. The missed page for every key was worse, so the fix stays.
`scrape` does not know which series a rule groups together. `the_errors_of_a_key_do_not_count_while_its_successes_are_no_number` is expected to fail.

**What is left.** A series that is always NaN keeps its site's rules UNCERTAIN, and the first count of one that began as NaN is a gap, and pages nobody. Both were so before.
