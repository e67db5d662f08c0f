# The lines of an unrelated log diluted an imported alert

**Partly fixed.** Found by a tester of the connectors, with the script `log-lines-dilute-an-imported-alert`. ff81bee6 has the false page, but not the wrong SAFE.

**How it showed.** A site had both an access log and `scrape`. Half of `db_queries_total` failed, and the rule was SAFE at 0.012, since 500 lines a second counted as good queries. A total of 20 read 520, and paged.

**Cause.** A record with no `__name__` counts as the commonest metric. At ff81bee6 it also had to have the labels that the alert tests, until [those got a default](imported-ratio-leaves-out-series-without-the-label.md).

**Fix.** Without `--log-metric`, such a record again needs each label by which the alert selects a part of that metric with `=` or `=~`. With the flag every one counts, since the operator has said what the log is.

**What was weighed.** Counting a log only under the flag would end the bug, but ff81bee6's guide promises the default, and rules that are fed from logs would go blind.

**Test.** `the_lines_of_an_unrelated_log_dilute_no_ratio`.

**Cost.** A log that has such a label only on its failures needs `--log-metric`, or its ratio is 1, as it was at ff81bee6.

**What is left.** Under a plain total, or if the log has the same labels, nothing tells an unrelated log from the one that the alert is meant for. `the_lines_of_an_unrelated_log_add_to_no_total` is expected to fail.
