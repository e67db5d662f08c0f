# A `scrape` that started in its exporter's outage was up

**Fixed.** `--up` names the series that speaks of health: `a_page_that_is_cut_short_or_says_that_its_exporter_is_down_counts_for_nothing`. [The connectors](../connectors.md) has the design. What follows is from before that.

Found by a tester of the connectors, with `scrape-restart-in-an-outage-is-safe`. ff81bee6 has it too.

**How it showed.** The page had `nginx_up 0`, and only declared its counter. After a restart of `scrape` the rule was SAFE, and its page resolved. When the exporter was back, its 600 old errors paged again.

**Cause.** A bare declaration on the first page passed for a metric that has yet to count.

**Fix.** `scrape` is down from its start until a page has a wanted series, or no `NAME_up 0`. The series that come as that failure ends are the past, however small.

**Test.** `a_scraper_that_starts_while_its_exporter_is_down_is_down_and_counts_no_past`.

**Cost.** If an unrelated `NAME_up` is 0 as `scrape` starts, and nothing that it reads has counted yet, the site is UNCERTAIN until either changes. A first count that comes just as that failure ends is a gap.
`another_collectors_failure_hides_no_metric_that_has_yet_to_count` had used `other_up 0` for the collector. It now has the series that [its bug](unrelated-failure-blinds-a-declared-counter.md) was found with.

**What is left.** A metric that is hidden by the failure of one collector, or beside another that has series, still passes for one that has yet to count. Many exporters have a collector that always fails,
and [taking that for an outage](unrelated-failure-blinds-a-declared-counter.md) blinded their sites. Only a memory of earlier pages could tell the two apart, and `scrape` keeps none.
`a_scraper_that_starts_while_the_collector_of_its_metric_fails_is_down` is expected to fail.
