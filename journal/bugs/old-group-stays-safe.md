# A group that an edit had ended stayed on show as SAFE

**Fixed.**

Found by a tester of the core, on real processes. `010f926` has it too.

**How it showed.** A rule's `by` went from `site.region` to `site.name` while `eu` fired. From then on `/groups?show=all` and each fresh stream gave `eu` as SAFE, while all of its requests failed.

**The cause.** The leader ends such an alert with a SAFE over no site. A replica keeps the last change of every group of site labels in force, and kept that one too.

**The fix.** A group's SAFE that has no value and no site is not kept in force. It is still in the history and on the streams that were open, and it still resolves the page.

**The test.** `a_group_that_nothing_watches_any_more_does_not_stay_safe`, which fails without the fix.

**What it cost.** A replica unpacks the cut of each SAFE of a group of site labels that has no value.
