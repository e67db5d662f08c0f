# The runbook's way to restore the fleet paged for healthy regions

**Fixed.**

Found by a tester who tried [variants of the fixed bugs](../variants-of-the-fixed-bugs.md) on real processes.

**How it showed.** A healthy fleet had rules such as `count()` with `below`, by region and by region and customer. Its store was restored from before the sites were labelled, and the runbook was followed to the letter.
As soon as the first site of a region had its label again, each of those rules and customers paged as `SafezonePartialFinding`. The pages stayed open until the last site was labelled.

**The cause.** The runbook applied the rules first, and then gave each site each label in an edit of its own. Between two of those edits a region was only some of its sites, and their total was truly under the limit.
The commands also left in place any member or label that the backup had and the fleet had since lost.

**The fix.** `safezone sites restore sites.json` makes the members and their labels those of the saved list in one edit, and the runbook does that before it applies the rules.

**The test.** `restoring_the_fleet_pages_for_no_region_that_is_half_labelled` runs the runbook's own commands.

**What it cost.** Nothing.

**What is left.** A backup that has a rule and lacks some of its sites pages as a partial finding until it is mended, as it would if those sites were missing.
If a site stopped between two edits that were made in the same 100 ms, the earlier may be taken for the later. The statuses then come back only with `safezone store confirm`, as the runbook says.

**Review.** It restored a list that the last release had saved, and one of 800 sites with 16 long labels each. A repeat changed nothing, and neither did an empty file, a cut one, a list of no site or a bad label, each of which got a clear error.
A site that the store has as retired, with a label that the list lacks, takes a second edit.
