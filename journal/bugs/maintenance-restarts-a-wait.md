# A restart on maintenance starts `for` again

**Fixed.** A tester of the operator's tools found it, with the scene `maint_wait2`.

**How it showed.** A failing site was restarted on maintenance during a `for` of 45 s, and the page came after 82 s.

**Cause.** The wait went by the value without that site, which was back.

**Fix.** A wait that has begun goes on while the value is across with the part of the site's last sums that is still in the window. The page now comes after 46 s.

**What failed.** Counting those sums in full, as for a missing site, joined a failure of 12 s and a blip 33 s later into a FIRING. A tester of the fixes found that, with the script `maintenance-joins-two-blips-into-a-page`.

**Test.** `a_wait_goes_on_while_its_failing_site_restarts_on_maintenance` and `a_wait_ends_once_an_excused_sites_records_have_left_the_window`.

**Cost.** The alert is cut at every judged tick meanwhile.
