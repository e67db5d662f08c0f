# Beside a site on maintenance, a dip that is shorter than `for` pages

**Fixed.** A tester of the core found it, with the script `maintenance-serves-the-wait-of-a-short-dip`.

**How it showed.** A site left on maintenance, and 58 s later traffic dipped for 22 s. A low total with `for = "1m"` paged.

**Cause.** The page took over the status's wait, which the absence alone had served. Only the cut that ended it was judged with that site.

**Fix.** From the first cut that an absence explains, the page has a wait of its own, which is stored.

**Test.** `an_excused_sites_absence_is_no_part_of_a_pages_wait`.

**Cost.** FIRING can come up to `for` before its page.

**A sibling.** With `crash-loop-on-maintenance-withholds-a-slow-page`, the same tester saw a slow rule's page withheld for 100 s, since each look found the site away. Its return now brings a cut for a withheld page, as for a held one. That script then passed at all nine phases, but the fix has no test of its own.
