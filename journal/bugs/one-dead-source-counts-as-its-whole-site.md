# One dead source is taken for an outage of its whole site

**Fixed.** Found by a tester of the connectors, with `one-dead-source-counts-as-its-whole-site`.

**How it shows.** One of a site's five `scrape`s is killed. A `below` total by site pages 11 s later.

**The cause.** Dead sources are [an outage if they had most of a total](outage-with-its-exporters-pages-nobody.md), and all that their site had is taken for theirs.

**What failed.** 553bc0ca took their share from how fast the site's sums had fallen since the gap began. On real processes, one dead source of five then paged nobody, and four or five paged as soon as before.
But it underrated a source that died later. A tester of the fixes killed one with 1%, and 50 s later one with 90%, and the page was 22 s late (`small-dead-source-delays-a-large-outage`). A late page is worse, so that was undone.

**What was left to try.** A site could report what share of its input its dead sources had. That changes the wire.

**The test** is `a_small_source_that_is_down_is_no_outage_of_its_whole_site`, which was expected to fail.

**The later fix.** [Sources now say what they cover](../sources.md). A gap has its source's share, and that test passes.
