# A new disk pages a healthy customer for a surge against its past

**Fixed** under [the nine rules](../nine-rules.md). A site with no last sums is stretched over its hole, or left out if it lacks a whole window. The rest of this file is from before that.

Found by a tester of the core, with `new-disk-pages-a-surge`. ff81bee6 has it too.

**How it shows.** Traffic is steady, and a site with 60% of it comes back on an empty disk. A keyed comparison with an `offset` pages for about one offset. The same rule without `by` does not.

**Cause.** By reading, a calm key has no row in the site's stand-in, so each window is filled from itself. The past window is wholly lost and stays 0, while the present one counts.

**What is left to try.** Filling a lost window from the one that is covered best, as for a new rule. It was not tried.

**Test.** `a_new_disk_pages_no_customer_for_a_surge_against_its_past` was expected to fail.
