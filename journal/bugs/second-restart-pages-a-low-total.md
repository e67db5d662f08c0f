# A second restart within a window pages a healthy low total

**Fixed.** Found by a tester of the operator's tools, with `second-restart-pages-a-low-total`. ff81bee6 pages at the first restart.

**How it shows.** A site that `scrape` feeds restarts twice, for 10 s each and 3 s apart. A `below` total pages at the second return.

**One cause.** The time for which a site was down was made up for only if the site had no gap at all, and it still has the first.

**Fix.** That time is added to the site's own gaps, for the lease that its shippers get.

**Test.** `a_second_restart_pages_no_low_total_although_its_site_knows_only_of_the_first_gap`.

**Cost.** A true fall at such a site may wait for that lease, as after any other restart.

**A second cause.** The script still paged in 4 of 12 runs after that fix, within 0.5 s of the return. A calm alert gives a new process a second to hear its shippers, and one that fires with its page withheld did not. By reading, the site takes its source for down in that moment.
A withheld page now gets the same second, and the script paged in 0 of 10 runs. The test is `a_withheld_page_waits_for_the_shippers_of_a_site_that_has_just_started`.
