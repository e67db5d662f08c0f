# A wait runs through a dip beside a site that was lost with the leader

**Fixed.** The outside review of ff81bee6 found it, with the script `for_runs_through_a_dip_beside_a_site_lost_with_the_leader`.

**How it showed.** Two spikes of 3 s paged under a `for` of 8 s.

**Cause.** Any lost site with no stand-in explained any dip.

**Fix.** The new leader has the site's stored sums. Failing that, a site explains no dip once the value has been across without it.

**Test.** `a_wait_does_not_run_through_a_dip_beside_a_site_that_was_lost_with_the_leader`.
