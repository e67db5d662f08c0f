# A stopped `scrape` paged for a drop in traffic

**Fixed.** Found by the outside review of ff81bee6. Its script is `stopped_scrape_raises_a_page`.

**How it showed.** One of three scrapers was stopped for ten seconds, and a `below` total paged after eight.

**Cause.** The gap counted as refused, and a refused gap was never filled to tell whether an incident opens.

**Fix.** For that question, a source's gap that does not grow is filled as an unseen one is. A value that is across only without the fill is
UNCERTAIN with `source_down`.

**Test.** `a_scraper_that_is_stopped_for_a_while_pages_for_no_low_total`, with and without keys.

**Cost and limits.** A true fall at that site is delayed as it is beside a site that restarts. The other refused gaps (a full disk, late records, a lacking field, a source that is
still down) delay no page, so they can still page a `below` total. That is on purpose: the value over acknowledged input is across with every site reachable,
and a blind rule is promised to fire.
