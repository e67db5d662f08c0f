# A restart on maintenance starts `for` again

**Partly fixed.** Under [the nine rules](../nine-rules.md), what is left is a stated bias. A tester of the operator's tools found it, with the scene `maint_wait2`.

**How it showed.** A failing site was restarted on maintenance during a `for` of 45 s, and the page came after 82 s.

**Cause.** The wait went by the value without that site, which was back.

**Fix.** A wait that has begun goes on while the value is across with the part of the site's last sums that is still in the window. The page now comes after 46 s.

**What failed.** Counting those sums in full, as for a missing site, joined a failure of 12 s and a blip 33 s later into a FIRING. A tester of the fixes found that, with the script `maintenance-joins-two-blips-into-a-page`.

**What is left.** Draining them evenly still joins two bursts into a page, if the first was at the old end of the window (`maintenance-joins-two-bursts-into-a-page`, by a tester of the core). No guess can date a site's records.
Starting the wait again at a crossing without that site was tried, and undone. A failure that moves to another site as its own is drained then paged a whole `for` late (`draining-a-failing-site-restarts-the-wait`), which is worse. And the false page stayed if the site returned.

**Test.** `a_wait_goes_on_while_its_failing_site_restarts_on_maintenance` and `a_wait_ends_once_an_excused_sites_records_have_left_the_window`. `a_failure_elsewhere_does_not_join_the_wait_of_an_excused_site` is expected to fail.

**Cost.** The alert is cut at every judged tick meanwhile.
