# A stopped `scrape` paged for a drop in traffic

**Open.** Found by the outside review of ff81bee6. Its script is `stopped_scrape_raises_a_page`.

**How it showed.** One of three scrapers was stopped for ten seconds, and a `below` total paged after eight.

**Cause.** The gap counted as refused, and a refused gap was never filled to tell whether an incident opens.

**What failed.** c8ab5343 filled a source's gap that does not grow as an unseen one is. The script passed, but
[that hid real crossings, and left a keyed rule SAFE](ended-gap-of-a-shipper-hides-a-crossing.md). That is worse, so it was undone.

**A fix to try.** Fill only the two minutes after a clean stop, and make a rule UNCERTAIN while one of its keys is held back on a whole cut.

**Test.** `a_scraper_that_is_stopped_for_a_while_pages_for_no_low_total` is expected to fail.
