# A site that lost its disk while it was retired came back as SAFE

**Fixed.**

Found by a sweep of the simulator.

**How it showed.** In seed 900015282 a site was retired, started on an empty disk, and added again. Its acknowledged records were still in the window, and its region was SAFE without them.

**The cause.** A site that is added again gets a new id. Its high-water mark had been dropped with the old one, so the leader took the empty log for that of a new site.

**The fix.** The leader keeps a retired site's mark in the store, and hands it to the next member of that name. The site is then held against it like any that has been away.

**The test.** The plan `site-is-wiped-while-it-is-retired`, which fails without the fix. `a_retired_sites_mark_outlasts_takeovers_until_it_is_added_again` has the same with new leaders in between.

The simulator dated the doubt about a disk from when its site could next be reached, even while it was retired. It now dates it from when the site is added again, as the guarantees do
(the plan `checker-retired-site-returns-on-an-old-disk`). In `a_retired_site_that_returns_on_an_old_disk_is_in_doubt_for_one_window_only` the doubt lasts a second window, and that still fails.

**What it cost.** One mark in the store for each retired name. A new machine that takes a retired site's name is UNCERTAIN with `lost_input` for a window, as it would be without the retirement:
a retired site goes on taking records, so nobody can tell how recent the lost ones are. A new name avoids that. A leader of an earlier release still drops these marks.

**How it was attacked.** A reviewer followed the mark through takeovers, a restored store, a name that is used twice and a leader of the earlier release. Seed 910002898, a fresh case of this bug, passes too.
The marks [had no room set aside in a claim](retired-marks-outgrow-a-claim.md), which is mended. The change to the simulator's record only moves the start of the window to the site's return, as for a site that was cut off.
