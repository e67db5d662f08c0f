# A long `--every` paged for steady traffic

**Fixed.** Found by a tester of the connectors. Its script is `scrape_at_a_long_interval_pages_for_steady_traffic`.

**How it showed.** With `--every 4s` under `[10s]`, a steady 100 a second read 80 and 120 in turn, and paged 12 times in a minute.

**Cause.** A batch counts in one tick, so the window held two batches and then three.

**Fix.** The site's answer names the longest interval that its rules allow: a fiftieth of the shortest window, and at least a second. `scrape` reads that often.
Refusing such batches was the other choice, which would have left a working set-up blind.

**Test.** `a_scraper_reads_as_often_as_the_window_needs_and_can_retire_itself`.

**Cost and limits.** An exporter may be read more often than `--every` says. A window under 50 s still moves by one second's input, and by more if a page is slow to come, or [if its rule is new](new-short-rule-pages-beside-a-slow-scrape.md).
