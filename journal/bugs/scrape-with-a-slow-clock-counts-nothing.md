# A `scrape` with a slow clock counted nothing

**Fixed.** Found by the outside review of ff81bee6. Its script is `scrape_with_a_slow_clock_counts_nothing`.

**How it showed.** Every batch was late.

**The cause.** The site took the scraper's wall clock from its own.

**The fix.** A batch states its `age_ms` by the scraper's steady clock, anew at each attempt.

**The cost.** Sites must be upgraded before scrapers.

**The test** is `a_stated_age_needs_no_clock` (it uses the new modules, so only the script was seen to fail before the fix).
