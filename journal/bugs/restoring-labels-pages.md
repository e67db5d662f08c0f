# The runbook's way to restore the fleet paged for healthy regions

**Fixed.** A crossing over sites that a lost edit may have changed is now [unconfirmed](../generations.md#what-rests-on-a-lost-edit), so `a_backup_that_lacks_some_of_a_rules_sites_pages_for_no_healthy_total` passes.

## Before that

Found by a tester who tried [variants of the fixed bugs](../variants-of-the-fixed-bugs.md) on real processes.

**How it showed.** A healthy fleet had rules such as `count()` with `below`, by region and by region and customer. Its store was restored from before the sites were labelled, and the runbook was followed to the letter.
As soon as the first site of a region had its label again, each of those rules and customers paged as `SafezonePartialFinding`. The pages stayed open until the last site was labelled.

**The cause.** The runbook applied the rules first, and then gave each site each label in an edit of its own. Between two of those edits a region was only some of its sites, and their total was truly under the limit.
The commands also left in place any member or label that the backup had and the fleet had since lost.

**The fix.** `safezone sites restore sites.json` makes the members and their labels those of the saved list in one edit, and the runbook does that before it applies the rules.

**The test.** `restoring_the_fleet_pages_for_no_region_that_is_half_labelled` runs the runbook's own commands.

**What it cost.** Nothing.

**What is left.** A backup that has a rule and lacks some of its sites pages as a partial finding until it is mended, as it would if those sites were missing.
`a_backup_that_lacks_some_of_a_rules_sites_pages_for_no_healthy_total` is expected to fail. The leader knows only that the labels differ, and not whose, so it cannot tell this from a true outage of the sites that it has.
No fix was built, since holding such pages back would mute every low total that goes by labels until the store is mended.
If a site stopped between two edits that were made in the same 100 ms, the earlier may be taken for the later. The statuses then come back only with `safezone store confirm`, as the runbook says.

**Review.** It restored a list that the last release had saved, and one of 800 sites with 16 long labels each. A repeat changed nothing, and neither did an empty file, a cut one, a list of no site or a bad label, each of which got a clear error.
A site that the store had as retired, with a label that the list lacked, took a second edit. It no longer does: `a_restore_is_one_edit_although_a_site_left_with_other_labels`.
