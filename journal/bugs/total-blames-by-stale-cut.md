# A total blamed a site that was just like the rest

**Fixed.** A total is compared with the sums that heartbeats carried one or two windows before it was last calm, which costs no message. The test is `a_total_compares_its_sites_with_a_recent_window_and_not_with_an_old_cut`.

The rest of this page is from before that.

Found by a tester of the clients and connectors, on real processes. `010f926` has it too.

**How it showed.** Four sites had the same traffic for seven windows, and then surged alike. The page said "at site-3", which had been quiet at the last takeover.

**The cause.** A total is compared by how much it has changed since an earlier cut. A calm rule needs no cuts, so that one can be days old.

**What was tried.** If that cut was over two windows old, a site was blamed only if it was also clearly worse now than the average of the rest. Otherwise the page had no `blame`.

**Why it was undone.** A tester who tried to break it showed that nearly every page for a total lost its blame. One of ten equal sites went to ten times its traffic, and the page named no site.
The number of other sites was taken from the cut's inputs, which the pager gets packed, so the "average" was the sum of the rest. The test had two sites, where those are the same.
For the same reason the fix did nothing under `below`: a total that fell alike everywhere still blamed a site that had only been busier at the old cut.
