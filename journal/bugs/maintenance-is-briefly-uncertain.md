# A rule can be UNCERTAIN for a moment as a site on maintenance goes away

**Fixed.** Found by a check of the promises from outside. No page was touched, but maintenance is to make no rule UNCERTAIN.

**How it shows.** One site has returned from its maintenance, and seconds later the next is given leave and paused. As the leader gives up on it, rules are UNCERTAIN with
`missing_sites`, and name no site. In `checks/promises.py --trial maintenance --seed 9801` at `32091c4a`, that lasted 27 ms.

**Cause.** As a site is lost, a rule without keys judges its last cut again without that site. That cut had left out the first site, which was back by then, so it seemed to lack a present site.
The old status usually stands until the next cut, but the wait for the second site had used up its time.

**Fix.** While no site is missing, a cut that is judged again has the flaw that it had, and no other. It is still too old to go by, so a new one is taken. That costs nothing.

**Tests.** `maintenance_that_moves_on_to_the_next_site_makes_nothing_uncertain`, and `checks/stories.py --story maintenance_moves_on_to_the_next_site`.
