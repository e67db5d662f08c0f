# A backlog counted in a burn rate's short window

**Fixed.** Found by the outside review of ff81bee6. Its script is `backlog_counts_in_the_short_window_of_a_burn_rate`.

**How it showed.** Lines that were nine minutes old paged under `[5m]`.

**Cause.** The default age, and the bound on a scraper's backlog, went by each rule's `window` setting and not by the windows in its brackets.

**Fix.** Both use `RuleSet::shortest_window_ticks`, which goes by the windows of the sums.

**Test.** `the_default_age_is_that_of_the_shortest_window_in_brackets`.

**Cost and limits.** Such lines are late for the long window too.
