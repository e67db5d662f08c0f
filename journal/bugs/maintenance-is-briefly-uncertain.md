# A rule can be UNCERTAIN for a moment as a site on maintenance goes away

**Open.** No page was touched, but maintenance is to make no rule UNCERTAIN.

**How it shows.** One site has returned from its maintenance, and seconds later the next is given leave and paused. As the leader gives up on it, rules are UNCERTAIN with
`missing_sites`, and name no site. In `checks/promises.py --trial maintenance --seed 9801` at `32091c4a`, that lasted 27 ms.

**The cause** is not traced. The one rule that was looked at still rested on a cut that left out the first site.

**The test** is `checks/stories.py --story maintenance_moves_on_to_the_next_site`, which is expected to fail.
