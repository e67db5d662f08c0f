# A second restart within a window paged a healthy low total

**Fixed.** Found by a tester of the operator's tools, with `second-restart-pages-a-low-total`. ff81bee6 pages at the first restart.

**How it showed.** A site that `scrape` feeds restarted twice, for 10 s each and 3 s apart. A `below` total paged at the second return.

**Cause.** The site still had the first gap, and had yet to learn of the second. The time for which a site was down was made up for only if it had no gap at all.

**Fix.** That time is added to the site's own gaps, for the lease that its shippers get.

**Test.** `a_second_restart_pages_no_low_total_although_its_site_knows_only_of_the_first_gap`.

**Cost.** A true fall at such a site may wait for that lease, as after any other restart.
