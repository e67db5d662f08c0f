# A site on a new disk ends the page of a slight failure

**Fixed for named sources.** The property `on_steady_traffic_no_short_absence_opens_closes_or_repeats_a_page` found it.

**How it showed.** A total was 2% over its limit, and two sites lost their disks in turn. The page resolved a second after the larger one returned, and came again.

**Cause.** That site's stand-in shrinks with every tick, while its records come in batches. Its blame would have held the page, but it had been acquitted while the other was away.

**Fix.** A total is back only if it also is with up to 3 s of the records that such a site is still due.

**Test.** `a_slight_failure_has_one_page_although_two_sites_lose_their_disks`.

**Cost.** After a lost disk, a total's page can resolve up to 3 s later.

**What is left.** A tester of the core showed the same with batches 10 s apart, for a total that is across by less than one of them (`new-disk-flaps-a-page-with-slow-batches`). A longer allowance would put off every true resolution by as much, and was not tried.

**The later fix.** A named source says how far it has come, so its site has a gap from its last batch on, and the stand-in shrinks only as records come. A site usually leaves out the last 2.2 s, which still ended this test's page, so it does not while it lacks lost input. See `a_slight_failure_has_one_page_although_a_site_with_rare_batches_loses_its_disk`.
A shipper with no name that is between two batches looks like one with no traffic. That is [a bias](../../docs/guarantees.md#the-biases).
