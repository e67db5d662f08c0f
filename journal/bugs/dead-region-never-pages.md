# A region whose sites all die never pages for silence

**Fixed** by [the nine rules](../nine-rules.md). After `unseen_for`, a cut of no site counts if other sites are heard. The rest of this file is from before that.

Found by a tester of the core, with `dead-region-never-pages`. ff81bee6 has it too.

**How it shows.** Under a `below` total by region, or with `sites`, all of one region's sites die while another region is heard. Only their tickets open. If one idle site survives, the rule pages after two minutes.

**Cause.** [A cut of no site is never across](pause-pages-for-no-data.md), so that a coordinator which is paused or cut off pages nobody. That has no limit of time.

**What is left to try.** Such a cut could count once the stand-ins have had their two minutes, if some other site of the fleet is present. The promise checker refuses every finding that is across over no site, so both must change together. It was not tried.

**Test.** `a_low_total_pages_once_all_of_its_sites_are_dead_and_others_are_heard` was expected to fail.
