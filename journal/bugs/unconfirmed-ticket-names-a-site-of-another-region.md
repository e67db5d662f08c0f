# `SafezoneUnconfirmed` named a site of another region

**Fixed.** Found by the outside review of a8ed07c0, with `unconfirmed_ticket_names_a_site_of_another_region`.

**Cause.** The ticket listed all of the rule's absent sites, and none that was present with a hole.

**Fix.** The leader's view lists the sites that are away or have a hole, in the regions that have such a crossing. Only the leader writes tickets, so the list is not sent.

**Test.** `the_ticket_names_the_unseen_sites_of_its_own_region_alone`. It could not be run before the fix, since it reads the new list. The review's script shows the difference.
