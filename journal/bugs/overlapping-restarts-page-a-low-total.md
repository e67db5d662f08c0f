# Two restarts that overlapped paged a healthy customer

**Fixed.** Found by a tester of the core, with `overlapping-restarts-page-a-low-total`.

**How it showed.** Two of three sites shared a customer, and restarted at nearly the same time. A keyed `below` total paged 1.3 s after the first was back.

**Cause.** The time for which a site was down was made up for only once a round of all keys had put its stand-in aside. Those rounds were put off, since most sites had been missing.

**Fix.** [A stand-in that is still in force](second-restart-pages-a-low-total.md) serves for that too.

**Test.** `restarts_that_overlap_page_no_low_total`.

**What failed.** At first any stand-in served, even that of an earlier gap. A restart too quick to be noticed then seemed to have lasted since that gap, and the page of a true fall was lost (`restart-after-a-blip-loses-a-fall`, by a tester of the fixes).
Now only a site that was found missing gets this: `a_quick_restart_does_not_stretch_an_earlier_gap_over_a_true_fall`.

**Cost.** A true fall may wait for the lease that a restarted site's shippers get.
