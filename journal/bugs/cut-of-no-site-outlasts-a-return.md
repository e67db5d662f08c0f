# A cut of no site outlasted the return of most sites

**Fixed.**

Found by a sweep of the simulator.

**How it showed.** In seed 950188644 a lone coordinator was cut off from every site for 4 s, and all but one came back. A region's `rate()` was under its `below` limit with or without that site.
The region stayed UNCERTAIN with no partial finding until the last site returned, 15 s after one was due. A crossing in that time would have paged nobody.

**The cause.** While all sites were missing, the leader made a cut of no site. A total that fires `below` is across on such a cut, and rightly gives no finding. When sites returned, their floors proved that the value was still across,
so nothing asked for another cut. The leader replaced a cut of no site only once no site was missing.

**The fix.** It also replaces it once any site is present.

**The cost.** One more cut of each rule after all of its sites have been missing and some return.

**The test.** The plan `cut-of-no-site-outlasts-a-return`, which failed under 11 of 12 timings.
