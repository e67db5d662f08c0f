# One outage pages twice if its largest site restarts just after the page

**Fixed** by [the nine rules](../nine-rules.md). A crossing before the page is held is the same page. The rest of this file is from before that.

Found by a tester of the core, with `restart-pages-one-outage-twice`. ff81bee6 has it too.

**How it shows.** Requests begin to fail at all sites at once, and the site with 80% of them restarts just after the page. The others cross by themselves 3 s later, as their windows fill, and that pages again.

**Cause.** If absent sites have three quarters of the blame, and the value at hand is back, any crossing without them is a failure elsewhere, however soon it comes.

**What was weighed.** [Taking every such crossing within a lease for a relapse](short-absence-pages-a-failing-customer-again.md) was tried before, and lost the page of a real failure elsewhere.
Sparing the sites that had some of the blame needs one more share of it, since healthy sites have a little by chance. That was not built.

**Test.** `an_outage_everywhere_pages_once_although_its_largest_site_leaves_before_the_others_cross` was expected to fail.
