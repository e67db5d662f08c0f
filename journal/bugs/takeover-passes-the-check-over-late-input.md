# `status --check` passed over late input after a takeover

**Fixed.** Found by the outside review of ff81bee6. Its script is `takeover_passes_the_check_over_late_input`.

**How it showed.** It succeeded for up to 9 s while a site turned away 30% of its records.

**Cause.** A new leader took a site's first count of late records as its base, and needed a second report.

**Fix.** With no earlier count, it goes by the recent counts that the first report has.

**Test.** `a_new_leader_knows_of_late_input_from_a_sites_first_report`.

**Cost and limits.** Those cover five minutes, so input that was late within that time is called late for two leases after a takeover.
