# A restart withholds the page of a real fall

**Partly fixed.** A tester of the core's fixes found it, with the script `restart_withholds_a_real_fall`. It came with 525ecaec.

**How it showed.** After three restarts that lost nothing, an outage paged 49 s late.

**Cause.** A site's downtime was filled in for as long as it was in the window.

**Fix.** That ends a lease after the restart.

**Test.** `a_restart_puts_off_the_page_of_a_real_fall_for_only_a_lease`.

**Cost.** A shipper that takes longer, or drops its backlog, can page a low total.
