# One dead source was taken for an outage of its whole site

**Fixed.** Found by a tester of the connectors, with `one-dead-source-counts-as-its-whole-site`.

**How it showed.** One of a site's five `scrape`s was killed. A `below` total by site paged 11 s later.

**The cause.** Dead sources are [an outage if they had most of a total](outage-with-its-exporters-pages-nobody.md), and all that their site had was taken for theirs.

**The fix.** Their share goes by how fast the site's sums have fallen since the gap was known.

**The test** is `a_small_source_that_is_down_is_no_outage_of_its_whole_site`.

**The cost.** The share is an estimate. Under a window that moves in steps, or with few records, it can be on the wrong side of a half for a while.
