# The first fixes after ff81bee6: what was run, and what is left

## Runs at 8aa033d4

| What | Result |
|---|---|
| The outside review's 209 cases, once each, on a release build | 202 closed, 7 open. Every case that was closed before still is |
| `safezone-lab sim --seeds 990100000..990100600` | None wrong or late |
| `safezone-lab sim --dense --seeds 990200000..990200400` | None wrong or late. No stepped window fires in these |

Open are `restart_on_maintenance_resolves_and_pages_again`, `short_absence_pages_a_failing_customer_again`, `stopped_scrape_raises_a_page`,
`customer_of_a_dead_site_never_pages`, `page_outlives_its_rules_last_site`, `imported_alert_misses_a_counter_that_stands_still` and `upgrade_restarts_the_wait_of_a_rule_with_or`.

## What went wrong

The first full run of the tests, at 172c543e, failed seven. Five of those came from one change to the incident machine, which had been tried against only a part of the tests on real processes.
So run `pages::` and the saved plans after every change to `monitor/`.

Three fixes were undone, since each caused a worse bug: [a relapse](bugs/short-absence-pages-a-failing-customer-again.md), [a stopped `scrape`](bugs/stopped-scrape-raises-a-page.md)
and [a rule's last site](bugs/page-outlives-its-rules-last-site.md). Each had changed one case, and not [the rule](absent-sites.md).

## Not done

- Many new tests were seen only to pass. Their bugs' scripts failed before the fix, but the tests were not run without it.
- No tester has tried the commits after 172c543e, the dashboard's fixes, or the fixes to the pager and to restores after e8315838. Those for overload, a full disk, cloned directories, Arrow and OTLP were only read.
- Nothing ran at 800 sites on a quiet machine, and the fixes' cost in traffic and processor time is not measured.
- The judges' excuses are as they were, and the simulator has no property for data that stand still.
- The test of a running fleet's upgrade still starts from 1a9b12ab. Only ff81bee6's stored data are opened in CI.
- The test of a gradual storm, which once failed under load, did not fail in 50 runs and is untraced.
- Many open bugs have no test that is expected to fail. [The known issues](../README.md#known-issues) say which.

## To look at again

- A site's certificate can read the rule file before the site is added and after it is retired, until it is revoked.
- The advice that a webhook may keep only 1,000 ids now also needs some coordinator to keep running.
- The shortest window in any rule's brackets now sets the default greatest age of `tail`'s records for all rules.
