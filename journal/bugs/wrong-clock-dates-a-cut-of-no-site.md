# A lone coordinator on a wrong clock named a cut that was days ahead

**Fixed.** It was seed 950005493.

Found by a sweep of the simulator.

**How it showed.** A lone coordinator started with its clock eight days ahead while its only site was cut off. It said UNCERTAIN, with a partial finding over no site at a tick of that clock. The site then corrected it.
The next FIRING had an older cut than that finding, so to a client it undid newer news.

**The cause.** Such a coordinator presumes its own clock, since it owes UNCERTAIN. A cut of any site has a tick that the site has sealed, but nobody vouches for the tick of a cut of no site.

**The fix.** Until another node has confirmed its time, a leader gives no partial finding over no site. The status is UNCERTAIN and names the missing sites, as before.

**The cost.** The checker asked for "not across" over no site from a rule that counts and has no groups. It no longer does from a lone coordinator that has been lost and misses every site.
`a_partial_finding_is_owed_unless_a_lone_coordinator_has_restarted_and_misses_every_site` shows that every other one is still owed.

**The test.** The plan `wrong-clock-dates-a-cut-of-no-site`.

**Review.** The checker's change stands: a lone coordinator that has heard no site owes no finding, and a count over no site is none. But it was wider than its cause, since it held for ever after any restart.
It now ends once a status has shown a site, and that test has a record in which the restart came before the sites went missing.
