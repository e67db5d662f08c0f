# A restart on maintenance resolved a page if the site came back with a gap

**Fixed.** Found by a tester of the operator's tools, with `maintenance-restart-resolves-a-high-total`. ff81bee6 resolves the page as the site leaves.

**How it showed.** A total was `above` its limit throughout, and a site that `scrape` feeds restarted on maintenance for 10 s. The page resolved as it returned, and came again 25 s later. Without maintenance it stayed open.

**Cause.** The alert had recovered without that site, and only its page was kept. That waited for absent sites, but not for records that a site had never taken.

**Fix.** A kept page and an incident share one test of whether refused records may hide the failure.

**Test.** `a_kept_page_stays_open_while_the_gap_of_a_restart_may_hide_its_failure`.

**Cost.** Such a page may stay open until the gap has left the window, as it does without maintenance. It can also [wait for a healthy site's dead source](kept-page-waits-for-a-bystanders-source.md).
