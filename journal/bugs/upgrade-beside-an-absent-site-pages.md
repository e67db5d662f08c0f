# An upgrade from ff81bee6 pages falsely if a site is away

**Open.** Found by a tester of the operator's tools, with the scene `upgrade_absent`. It is the likely cause of [the false pages in upgrades](../testers-of-ff81bee6.md#leads-that-are-left) that an earlier tester saw.

**How it shows.** A large healthy site is away. As the first new coordinator takes over, means, shares and signed sums page, and they resolve when the site is back. With the new release throughout, eight takeovers paged nobody.

**Cause.** ff81bee6 stores last sums only for totals that fire on silence, so the new leader goes by the data at hand. That release [does so at each of its own takeovers](takeover-during-a-site-restart-pages-falsely.md).

**What was weighed.** No code was tried. The sums are only in the old leader's memory, and it has no way to hand them over. The new one could withhold its partial pages until the site's last records have left the window,
but a true failure would then page minutes late. The changelog says to upgrade the leader while no site has only just left.

**Test.** `a_takeover_from_the_last_release_pages_nobody_for_an_absence` is expected to fail.
