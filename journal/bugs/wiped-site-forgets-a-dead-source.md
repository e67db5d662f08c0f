# A site on an empty disk forgets a dead source

**Fixed.** Found by a tester of the connectors, with the case `wipe`. ff81bee6 has it too.

**How it shows.** A `scrape` dies in an incident, and its site comes back on an empty disk. One window later the rule is SAFE, and the page resolves.

**The cause.** Only the site's `sources.json` lists its sources.

**What was weighed.** No fix was tried, for lack of time. The site alone cannot mend it. The store would have to keep how many sources each site has, tell a site that has lost its log, and let an operator give up one whose name is lost.
That changes the wire and the store's format.

**The test** is `a_site_on_an_empty_disk_still_waits_for_its_dead_scraper`, which was expected to fail.

**The later fix.** [Sources now say what they cover](../sources.md). The store keeps each site's list, and gives it to a site on a new disk. The test is now in `tests/fleet/source_lists.rs`, and passes.
