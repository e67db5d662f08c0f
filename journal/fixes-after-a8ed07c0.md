# The fixes after a8ed07c0

The outside review of a8ed07c0 left scripts for its bugs. Three testers, who had written none of the code, found 31 more in the core, the connectors and the operator's tools. Four others then tried to break the fixes.
Each bug has [its file](bugs/README.md), and [the README](../README.md#known-issues) lists those that are open. The bugs that show only under load, and the dashboard's, have not been taken up.

## What the fixes caused

The testers of the fixes reported 22 bugs, and most had come with a fix. Trying the opposite input beforehand had found few of them.

| Fix | What it caused | Now |
|---|---|---|
| Untried pages go before retries | A retry waited 43 s for another rule's backlog | Mended |
| A page is heard only once Alertmanager has no failures | Another receiver's failure held every resolution for five minutes | Mended, but for a failure in the same two seconds |
| A storm ends with its last incident | Customers that fail on and off made 30 incidents in a minute, for 5 | They make 10 |
| A returned site is stretched over its hole | Its backlog hid a failure elsewhere, and a customer that sends in batches paged | Mended. A site that returns busier can now page falsely |
| A rule pages as it leaves the shadow | It pages for noise that the same edit leaves out | Open. The other choice lost a page |
| A lost table is UNCERTAIN | `store confirm` ended the old page first | Mended |
| Sources go by a site's id | A leader of 0.3.0 lost their note | Mended |
| `tail` reads whatever matches | It sent a restored rotation, and took a neighbour's log for a successor | Mended |
| A refusal's doubt ends after a lease | A source that seldom sends, all malformed, was SAFE | Mended for named sources |
| The active member answers every request | In a pair of two releases, 413 became 503 | Mended |
| Series beside a log count only for their rules | Ratios of totals were wrong, and a trace of a log hid a site's series | Mended for rules that name a field |
| `scrape` believes a gauge of health | It dropped the page that had the errors | Mended |
| `scrape` follows timestamps | Gains that it held back were lost or late | Undone |

## Tests that are weaker than they should be

Each changed test was read by someone who had not written it. These objections still stand.

- Both judges of pages accept a page or none where a returned site's word and its stretched sums differ. That in `checks/unseen.py` also lets a word with no records outlast `unseen_for`.
- The simulator demands a doubt only for over 30 late records of one source, and not of a whole site. One saved plan's rate was doubled to suit that.
- The test that follows the guides stops a pair's member last. In the first order it met [a late page](bugs/new-rule-pages-late-after-a-handover.md), which has no test.
- The tests of `scrape` dropped `app_up 0` beside a metric that has series, and a lagging log's customer that an exporter reports too. Neither is an expected failure. One test demands the double count under a label that the log has too.
- Three tests of `tail` had their input changed with the code.

Many of the new tests of the operator's commands and of `scrape` were not run on the unfixed code. There the scripts showed the bugs. No figure of speed or traffic was measured again, so those in the manual are of 0.3.0.
