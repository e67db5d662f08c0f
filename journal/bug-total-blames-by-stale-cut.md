# A total blamed a site that was just like the rest

**Fixed.**

Found by a tester of the clients and connectors, on real processes. `010f926` has it too.

**How it showed.** Four sites had the same traffic for seven windows, and then surged alike. The page said "at site-3", which had been quiet at the last takeover.

**The cause.** A total is compared by how much it has changed since an earlier cut. A calm rule needs no cuts, so that one can be days old.

**The fix.** If that cut is over two windows old, a site is blamed only if it is also clearly worse now than the average of the rest. If one would be blamed by its change alone, the page has no `blame`, since nothing is known of how the sites have changed lately.
Whether and when a page leaves has not changed.

**The cost.** After a long calm, a page no longer names a small site that has surged to the size of the rest, or a large one that has fallen to it.
A site that is larger than the rest, and has grown more since the old cut, is still named even if it grew before the incident. Only fresh cuts in calm could tell that.

**The test.** `a_total_does_not_blame_a_site_that_is_like_the_rest_for_having_been_quiet_long_ago` fails without the fix.
