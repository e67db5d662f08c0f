# A coordinator that woke from a pause paged for a rate of 0

**Fixed.**

Found by the outside review of `010f926`.

**How it showed.** A lone coordinator was paused for longer than a lease. It ended every lease, added up the sums of no site, and paged "rate() = 0" (`pause_pages_for_no_data`).

**The cause.** A cut of no site counted as a finding, and a count over it is 0.

**The fix.** Such a cut is no finding if it is across. A leader that wakes also gives its sites [the time to answer](healing-links-page.md).
The checker used to demand that page, and now takes a fleet with no site at hand to be on either side.

**The test.** The story `a_count_over_no_site_pages_nobody`, which fails without the fix.

**What it cost.** If all of a rule's sites are really down, a rule such as `rate()` with `below` is UNCERTAIN and does not page. The missing sites raise their tickets.

**Review.** With either side allowed, the checker would have passed the false page itself. It now refuses a partial finding over no site whose value is across.
