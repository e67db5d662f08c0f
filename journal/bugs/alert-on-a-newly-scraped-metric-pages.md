# An alert on a metric that is new to `scrape` pages for most of a window

**Fixed, with a stated bias.** Found by a tester of the connectors, with the script `alert-on-a-newly-scraped-metric-pages`. ff81bee6 has it too.

**How it shows.** `scrape` is restarted with a further `--metric`, and `1 - successes_total / requests_total > 0.05` is applied within a window of that. No request fails, and the rule fires at 0.89 for 25 s of its 30 s.

**Cause.** The new rule is filled from a log that lacks that metric, and takes it for whole. A source's gap begins only at its restart.

**What was weighed.** Nothing was built. A gap is of a site, and not of a metric. One that reached back a whole window at each added metric would hold the open pages of every other rule, and put off those of low totals.
Nor would it keep a share from paging.

**Test.** `a_source_that_begins_to_read_more_leaves_a_gap_in_the_past` was expected to fail.

**The later fix.** [Sources now say what they cover](../sources.md). The site knows when each metric was first read, and a rule whose metrics began apart has a gap.
The test is `a_metric_that_is_read_later_than_another_of_its_rule_leaves_that_rule_a_gap_that_names_it`. A low total of the new metric alone has `short_log`, if its source had been reading others: see `a_low_total_of_a_metric_that_its_source_has_only_just_been_given_has_a_short_log`.

**A ratio** still paged once `unseen_for` of a longer window had passed, since both of its sums were stretched alike.

| Option | |
|---|---|
| Stretch only the new metric's sums | `1 - successes / requests` would compare two minutes of one with days of the other. Any dip of the traffic by the limit's 5% would page |
| Leave the other metric's older records out of that rule's sums | Exact. But rules share sums and tables, so each would need a start of its own in the window, the checkpoint and the audit. Not built |
| Hold back every page of the rule until its window is whole | It also holds back `errors / requests`, which a missing past of errors can only have made too low. And one new site would silence 800 |
| **The gap names its metric** | The leader works out which sums that metric adds to. It pages if no amount in those could take the value back, or if the other sites are across without the ones that lack it |

The gap is `lacks_field` with `__name__=METRIC`, so the wire is unchanged. `a_ratio_pages_beside_a_newly_read_metric_only_if_it_is_across_whatever_that_metrics_past_was` has the false page and the true ones.

The first version passed that story, and on real processes held an imported `errors / requests` back for its whole window: the page came at 59 s, where it had come at 9. An imported rule has no value while its window has a NaN,
and the unknown past might have had one. So only the sums that the metric has added to since count as open.

**The bias.** A true failure under `1 - successes / requests` that shows only at such sites has a ticket in place of its page, for up to a window.
