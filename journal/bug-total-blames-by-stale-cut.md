# A total blamed a site that was just like the rest

**Open.** A fix was tried and undone.

Found by a tester of the clients and connectors, on real processes. `010f926` has it too.

**How it showed.** Four sites had the same traffic for seven windows, and then surged alike. The page said "at site-3", which had been quiet at the last takeover.

**The cause.** A total is compared by how much it has changed since an earlier cut. A calm rule needs no cuts, so that one can be days old.

**What was tried.** If that cut was over two windows old, a site was blamed only if it was also clearly worse now than the average of the rest. Otherwise the page had no `blame`.

**Why it was undone.** A tester who tried to break it showed that nearly every page for a total lost its blame. One of ten equal sites went to ten times its traffic, and the page named no site.
The number of other sites was taken from the cut's inputs, which the pager gets packed, so the "average" was the sum of the rest. The test had two sites, where those are the same.
For the same reason the fix did nothing under `below`: a total that fell alike everywhere still blamed a site that had only been busier at the old cut.

**What is left to try.** The leader could say how many sites the cut has. The size of the fleet will not do for a rule over one region. One bystander that was quiet at the old cut must also not take the blame away from a site that floods.
Only fresh cuts in calm could tell how the sites have changed lately.

**The tests.** `a_total_does_not_blame_a_site_that_is_like_the_rest_for_having_been_quiet_long_ago` is expected to fail.
`a_total_blames_a_site_that_floods_after_a_long_calm_although_the_rest_have_more_together` holds the next attempt to the tester's case.
