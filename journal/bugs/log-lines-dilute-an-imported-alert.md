# The lines of an unrelated log diluted an imported alert

**Fixed** by [the import's redesign](../import-of-vectors.md): a log counts for an imported rule only with `--log-metric`. The rest of this file is about the earlier, partial fix. Found by a tester of the connectors, with the script `log-lines-dilute-an-imported-alert`. ff81bee6 has the false page, but not the wrong SAFE.

**How it showed.** A site had both an access log and `scrape`. Half of `db_queries_total` failed, and the rule was SAFE at 0.012, since 500 lines a second counted as good queries. A total of 20 read 520, and paged.

**Cause.** A record with no `__name__` counts as the commonest metric. At ff81bee6 it also had to have the labels that the alert tests, until [those got a default](imported-ratio-leaves-out-series-without-the-label.md).

**Fix.** Without `--log-metric`, an alert with a share again counts such a record only if it has the labels by which `=` or `=~` select the part. Under `or`, only the labels of both sides are needed. With the flag every one counts, since the operator has said what the log is.

**What failed.** At first every alert needed all of its labels. A tester of the fixes showed with `import-drops-a-logs-lines` that an `or` over two labels then dropped the lines that had only one, and was SAFE, which ff81bee6 was not.
`a_line_of_a_log_counts_for_one_comparison_although_it_lacks_the_label_of_another` guards against that.
Then only a lone share needed them, which left one beside a least count diluted (`log-dilutes-a-percentage guard`).

**What was weighed.** Counting a log only under the flag would end the bug, but ff81bee6's guide promises the default, and rules that are fed from logs would go blind.

**Tests.** `the_lines_of_an_unrelated_log_dilute_no_ratio` and `the_lines_of_an_unrelated_log_dilute_no_share_beside_other_comparisons`.

**Cost.** A log that has the share's label only on the lines of its part needs `--log-metric`, or the share is 1, as it was at ff81bee6. That pages an `above` alert, and leaves a `below` one SAFE.
`a_share_counts_the_lines_of_its_log_that_lack_its_label` is expected to fail. It has the same kind of input as the tests above, so no default is right for both.

**What is left.** Under any other value, as `100 * errors / all` or a share in only one side of an `or`, or if the log has the same labels, an unrelated log still counts. `the_lines_of_an_unrelated_log_add_to_no_total` is expected to fail.

**The fix has a wrong SAFE of its own.** A tester of the fixes found it, with `import-drops-a-logs-lines-in-more-shapes`. Since 8035e89e a share's labels go into the rule's `where`, which filters all of its totals.
So if only some lines of the alert's own log have the label, `timeouts / all > 0.05 and all > 200`, `errors / all > 0.05 and timeouts > 10` and `1 - hits / all > 0.5` are SAFE although true, and a sum of shares by two labels has no value.
All four fire at 408d672c, or if every line has every label. None fires at ff81bee6. The fix was kept, since a label that all lines have is the commoner case, and its bug was a regression from that release.
Skipping such an alert by name unless `--log-metric` is given has not been tried. `a_least_count_has_the_lines_of_its_log_that_lack_the_label_of_a_share` is expected to fail.
