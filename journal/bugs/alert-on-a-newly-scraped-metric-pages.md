# An alert on a metric that is new to `scrape` pages for most of a window

**Partly fixed.** Found by a tester of the connectors, with the script `alert-on-a-newly-scraped-metric-pages`. ff81bee6 has it too.

**How it shows.** `scrape` is restarted with a further `--metric`, and `1 - successes_total / requests_total > 0.05` is applied within a window of that. No request fails, and the rule fires at 0.89 for 25 s of its 30 s.

**Cause.** The new rule is filled from a log that lacks that metric, and takes it for whole. A source's gap begins only at its restart.

**What was weighed.** Nothing was built. A gap is of a site, and not of a metric. One that reached back a whole window at each added metric would hold the open pages of every other rule, and put off those of low totals.
Nor would it keep a share from paging.

**Test.** `a_source_that_begins_to_read_more_leaves_a_gap_in_the_past` was expected to fail.

**The later fix.** [Sources now say what they cover](../sources.md). The site knows when each metric was first read, and a rule whose metrics began apart has `short_log`.
The test is `a_metric_that_is_read_later_than_another_of_its_rule_leaves_that_rule_a_short_log`. A low total of the new metric alone has it too, if its source had been reading others: see `a_low_total_of_a_metric_that_its_source_has_only_just_been_given_has_a_short_log`.

**What is left.** A ratio can still page once `unseen_for` of a longer window has passed, since both of its sums are stretched alike. No test shows that.
A gap over the whole window would hold that page back, but also the true page of a three-day rule, for three days. The gap would have to say which sums it lacks. Neither was built.
