# After a lost store, a restarting site pages every low total

**Fixed.** A tester of the operator's tools found it, with the script `empty_store_pages_a_total_for_a_restarting_site`.

**How it showed.** A large site was away for 6 s while the coordinator started on an empty store, or while the site was renamed. Totals that fire `below` paged within 2 s.

**Cause.** An unknown share was waited out only for a site that some leader had heard.

**Fix.** A site that none has heard gets its two minutes from when this leader began to go without it.

**Test.** `a_site_that_no_leader_has_heard_gets_its_two_minutes_under_a_low_total`.

**Cost.** [An added site blinded low totals](added-site-blinds-low-totals.md) at first. So it gets only a lease if the leader has earlier sums of the others.
