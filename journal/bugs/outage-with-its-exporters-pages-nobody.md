# An outage that takes its exporters along pages nobody

**Partly fixed.** A tester of the core's fixes found it, with the script `outage_with_its_exporters_pages_nobody`. It came with 525ecaec.

**How it showed.** A service crashed at every site for a minute. Its low total fired, and had no page.

**Cause.** Every source that was down was taken to have had its usual traffic.

**Fix.** Sources that are down and had most of a total are not filled in.

**Test.** `an_outage_that_takes_most_sources_down_pages_at_once`.

**Cost.** Such a total pages although only its exporters may have failed.
