# A page resolves if its failure has moved to a site that is lost together with the leader

**Fixed.** Found by [the outside check](../outside-check-of-the-redesigns.md).

**How it shows.** One site fails, and pages. The failure moves to a second site, and stays there for 13 s. That site and the leader then die together, and the page resolves.

**The cause,** from reading: the store names the sites at fault when an incident opens, and when a leader sees one leave. The next leader knows only the first site.
It used to let any site that left just then hold the page, which also held pages for healthy sites. Storing the movers again once they have changed would serve both cases.

**The fix.** Twice a lease the leader compares the newest sums that it has of each site, and stores those that are across by themselves and make a tenth of the excess. Heartbeats bring those sums anyway.
A cut for each look would have cost every site a message a lease. Comparing with absence alone, without "across by itself", would name every large site of a total.
The tests are `a_site_that_a_failure_has_moved_to_holds_its_incident_if_it_is_lost_with_the_leader` and `a_site_that_a_failure_has_left_again_does_not_hold_its_incident`.

**To see it.** `python3 checks/stories.py NEW_FOLDER --story failure_moves_and_goes_dark_with_the_leader`
