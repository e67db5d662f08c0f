# A lone coordinator whose clock is a year ahead answers 503 until it hears a site

**Open.** It is what is left of [the lone coordinator that heard no site](bug-lone-coordinator-hears-no-site.md).

**How it shows.** The coordinator starts with a wall clock that is over a year past the last time in its store, and no site can reach it. It answers 503 in place of UNCERTAIN, and repeats no open page.

**The cause.** It declines to go by such a clock, although epochs would rise. A term is named after the time, and can never be taken back, so every later term would be years ahead too.

**What would do.** It could serve under a term that is only a year past the store's, while keeping the doubtful time out of all that it stores and sends. That has not been tried.

**The test.** `a_lone_coordinator_that_hears_nobody_serves_although_its_clock_is_years_ahead` is expected to fail. The simulator excuses these starts.
