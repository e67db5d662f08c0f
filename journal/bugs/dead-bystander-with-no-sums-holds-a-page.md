# A dead bystander with no sums holds a page

**Open.** It is what remains of [`healthy_site_that_dies_in_an_incident_holds_it_for_good`](healthy-site-that-dies-in-an-incident-holds-it-for-good.md), which a tester of pages found. It came with 92d6f255.

**How it shows.** A healthy site dies in an incident, and a new window, an upgrade or a full store loses its last sums. The page stays open until the site returns, is excused or is retired.
That is so for any value but a mean, a ratio or a quantile, and for those too if the group has no value left, or the incident names no movers or ten.

**Cause.** Nothing then tells a bystander from a site whose absence brought the value back.

**What was considered.** To go by the movers alone would resolve pages in their incidents, since a total or a variance may be across although no site is so by itself.

**Test.** `a_dead_bystander_with_no_sums_does_not_hold_the_page_of_a_total` is expected to fail.
