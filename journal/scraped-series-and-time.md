# Which rules a scraped series counts for, and when

The outside review of a8ed07c0 showed that series counted beside a log's lines, and that their gains were dated by chance. The options below were weighed on paper, and only the chosen ones were built.

## Beside a log

| Option | |
|---|---|
| Give the shipped examples a `where` | Every other `rate()` still counts twice |
| A series counts only for a rule that names `__name__` | A fleet with nothing but exporters has rules such as `mean(code >= 500)`, and all of them would go blind at the upgrade |
| Add a test of `__name__` to every other rule | The field is not always declared, so it is not in the site's log. And declaring it would rename every sum, and restart every wait |
| **The site marks a scraper's batch if it has a log too** | No sum is renamed, and a site with one kind of input is as it was |

A marked batch still counts for a rule that reads one of its labels. The first version asked that the label's field be optional, so that a label which the log has too would not count twice.
A tester of the fixes showed the cost: where one server has a log and another an exporter, `mean(status >= 500)` was SAFE while the second failed. The two sites send the very same input, so we chose the answer that pages, and such a label still counts a request twice.
That version also judged each sum alone, so `sum(status < 500) / count()` had the series above the line only. Now a rule's sums go together, and a field that is optional or has a default counts as one that every series has, so that no series depends on its neighbours in a batch. A `count()` that such a rule shares with another has the series for both.
The mark is stored as two empty dictionaries, which 0.3.0 reads as none, so the members of a pair can differ in release.

Input with no name is known only by its records. After five to ten seconds with none, such a site has no log, and its series count for every rule again. With ten minutes, 40 records that were posted by hand blinded a site of exporters for that long. [Series that no log makes up for](bugs/series-are-left-out-with-no-doubt.md) have since become a gap.

## A cached page

Take a counter of 100 a second that is renewed every 7 s, under a window of 30 s.

| Option | The rule reads |
|---|---|
| Count each gain when it is seen, as `scrape` does | 93 to 117 |
| Date each gain back, to the time between its timestamps | 77 to 100, since the newest seconds are not known yet. A rule for low traffic pages falsely |
| The same, and say that those seconds are not covered | UNCERTAIN for four seconds in seven, and always for an exporter that renews each series at its own time |
| Let each gain out over the next 7 s | 100, up to 7 s late. Built in 2ebb4924, and [undone](bugs/scrape-ignores-timestamps.md), since it lost pages |
| Date each gain back, and let the coverage trail as a buffered log's does | 77 to 100. No low total pages falsely, but a high one with a `for` never pages. Built, and [undone](bugs/scrape-ignores-timestamps.md) |

Letting out at once whatever exceeds the last gain would show a rise sooner. But each series would then have a pace of its own, and counters that add up would no longer do so.

## A gap

Whole weights cannot be both even and equal. If 3,000 series have gained one each, either they all count at one moment, or some two of them differ. So each record's fraction makes up its exact share, which imported rules add.
For rules that read only weights, equal gains round alike, unless they are of one metric and too small for every batch to have some.

## A log under an imported rule

Without `--log-metric`, an imported total is still SAFE at a site that has only a log. To that site, a rule that was meant for its log and one that is meant for other sites' exporters are the same text and the same input.
Only the leader could tell that no site at all reads the rule's metric, and sites do not report their metrics to it. `a_total_is_not_safe_while_only_a_log_arrives` is expected to fail.
