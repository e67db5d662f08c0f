# A customer joined a storm although its page blamed another site

**Fixed.** It was a lead of the outside review of a8ed07c0.

**How it showed.** A customer that failed at Lima, and had three stray errors at Oslo, joined Oslo's storm. So it got no incident of its own in PagerDuty.

**Cause.** An incident joined if the storm's site had moved its value at all.

**Fix.** It does not join if its page blames other sites and not that one, which is what the guide says.

**Test.** `an_incident_whose_page_blames_only_another_site_does_not_join_although_the_storms_site_has_a_few_of_its_failures`.
