# A rule that was grouped by `__name__` cost the coordinator all its metrics

**Fixed.** Found by a tester of the connectors, with `rule-by-name-breaks-metrics`. ff81bee6 has it too.

**How it showed.** While a group of such a rule fired, Prometheus refused the leader's whole page, with `label name "__name__" is not unique`. `scrape` gives a metric's name in that field.

**Cause.** `safezone_group_value` had the labels of the group's page, and a page may have that one.

**Fix.** The series has `group___name__`, as a site's sums already do. Pages keep their labels, so no open one changes.

**Test.** `no_label_of_a_group_takes_the_place_of_its_metrics_name` checks the names. The tester's script, which has a real Prometheus, fails before the fix and passes after it.

**Cost.** None.
