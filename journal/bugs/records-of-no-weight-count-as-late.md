# Records of no weight counted as late

**Fixed.** Found by a tester of the connectors, with `weightless-records-count-as-late`. ff81bee6 sends no such records.

**How it showed.** `scrape` named 2,000 series that stood still. After its exporter had been down for 8 s, the site was UNCERTAIN with `late_records` for 10 s more, and opened a ticket, though no count was lost.

**Cause.** A source's backlog was late as a whole, while [only records with a weight count as accepted](weight-zero-hides-blind-sites.md).

**Fix.** Its records of no weight are taken, since their series are there now.

**What was weighed.** Leaving them out of the count alone would answer that a batch had no records, and the shipper would send it again in halves.

**Test.** `a_sources_backlog_is_not_late_for_its_records_of_no_weight`.
