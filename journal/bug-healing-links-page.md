# Links that healed one by one paged for what was never across

**Fixed.**

**How it showed.** The coordinators lost all sites for a few seconds. As the links came back, the leader paged for customers that were across over the first few sites alone (`healing_links_page`, also with `3`).

**The cause.** Each site's return was judged at once, over the sites at hand.

**The fix.** After a return that leaves others missing, no finding is made for 0.9 s. Each further return extends that, to 1.8 s at most, and such spells are 3 s apart unless all sites have come back.

**The test.** The story `the_first_sites_to_return_do_not_page_by_themselves`, which fails without the fix. `a_site_that_returns_alone_pages_within_3_s` shows that a real partial finding keeps its deadline.

**What it cost.** A partial finding can come up to 1.8 s later, within the 3 s that it has after a site's return. Sites that return further apart than 0.9 s are still judged one by one.
