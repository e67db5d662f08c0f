# Some answers hid what they lacked

**Fixed.** Found by the outside review of ff81bee6. They are among the items of "What is shown is true" that have no script.

**How it showed.** `/exact` and `/series` called a value exact while a site was missing. A key's lookup was not marked partial just after a site returned on an old disk.
`group.v=1.5` missed the group `1.50`. A 404 or 405 could have no JSON.

**Cause.** A chart's points carry no status. A lookup took each site's word for being whole. The filter compared text. The router's own refusals have no body.

**Fix.** `/exact` has `partial` and `/series` has `partial_ticks`, both from the rule's changes. A lookup names any site that the leader knows to have lost input or to run twice.
The filter also tries the value as a key spells it. The server gives those refusals a body.

**Test.** Those in `crates/safezone/tests/fleet/shown.rs`, and `the_sums_of_a_site_that_the_leader_doubts_are_not_whole_whatever_it_says`.

**Cost and limits.** A point that is older than every retained change is not marked. The lookup's cause is from reading, and the case was not repeated on real processes.
