# A site that returns with too old a backlog pages a low total

**Fixed.** A tester of the fixes found it, with the script `returning-site-pages-a-low-total`.

**How it shows.** A site is away for 45 s under a `max_age` of 10 s. Nobody is paged meanwhile, and a low total pages as it returns.

**Cause.** It returns with a gap for its source, and then gets a second for late records. That replaces its stand-in by sums which the first gap has drained.

**Fix.** A low total's new stand-in makes up for the refusals that its sums already lack.

**Test.** `a_low_total_pages_nobody_as_a_returning_site_turns_its_backlog_away`.
