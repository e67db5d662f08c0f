# A restart on maintenance starts `for` again

**Fixed.** A tester of the operator's tools found it, with the scene `maint_wait2`.

**How it showed.** A failing site was restarted on maintenance during a `for` of 45 s, and the page came after 82 s.

**Cause.** The wait went by the value without that site, which was back.

**Fix.** A wait that has begun goes on while the value is across with the site's last sums, as it does beside a missing site. The page now comes after 47 s.

**Test.** `a_wait_goes_on_while_its_failing_site_restarts_on_maintenance`.

**Cost.** The alert is cut at every judged tick meanwhile.
