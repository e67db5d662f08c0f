# Two restarts that overlapped paged a healthy customer

**Fixed.** Found by a tester of the core, with `overlapping-restarts-page-a-low-total`.

**How it showed.** Two of three sites shared a customer, and restarted at nearly the same time. A keyed `below` total paged 1.3 s after the first was back.

**Cause.** The time for which a site was down was made up for only once a round of all keys had put its stand-in aside. Those rounds were put off, since most sites had been missing.

**Fix.** [A stand-in that is still in force](second-restart-pages-a-low-total.md) serves for that too.

**Test.** `restarts_that_overlap_page_no_low_total`.

**Cost.** None is known.
