# Scraped counters counted as requests of the log

**Fixed.** Found by the outside review of a8ed07c0, with the script `scraped_counters_count_as_requests_of_the_log`, and `idle_log_beside_scrape_doubts_the_fleet`.

**How it showed.** With the shipped settings for nginx, `rate()` read 1,400 for 700 requests a second, and a rule for low traffic was SAFE. At a site with no visitors, the series passed for records that lack the log's fields, and the fleet's rule was UNCERTAIN.

**Cause.** A record counted for every rule whose fields it had, and nothing said which kind of input it was.

**Fix.** The site marks a scraper's batch if it has a log too, and its own log keeps the mark. Such a batch adds only to the rules that read one of its fields. It neither lacks the log's required fields nor stands in for them, and its scraper has no share of a rule that reads no field. [The design](../scraped-series-and-time.md) has the options.

**Test.** `beside_a_log_series_count_only_for_the_rules_that_are_meant_for_them`, and on real processes `a_sites_log_and_its_scraped_counters_each_count_for_their_own_rules_also_after_a_restart`.

**Cost.** A site at which some servers have a log and the others an exporter must name a field in each rule that is to count both. The test of a dozen shippers is such a site, so its rules now read `status`, which is not required there. Its limits and faults are the same.
