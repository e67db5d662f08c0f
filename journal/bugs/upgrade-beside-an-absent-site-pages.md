# An upgrade from ff81bee6 pages falsely if a site is away

**Fixed.** Found by a tester of the operator's tools, with the scene `upgrade_absent`. It is the likely cause of [the false pages in upgrades](../testers-of-ff81bee6.md#leads-that-are-left) that an earlier tester saw.

**How it shows.** A large healthy site is away. As the first new coordinator takes over, means, shares and signed sums page, and they resolve when the site is back. With the new release throughout, eight takeovers paged nobody.

**Cause.** ff81bee6 stores last sums only for totals that fire on silence, so the new leader goes by the data at hand. That release [does so at each of its own takeovers](takeover-during-a-site-restart-pages-falsely.md).

**What was weighed.** The sums are only in the old leader's memory, and it has no way to hand them over. Withholding all partial pages until the site's last records have left the window would make a true failure minutes late.

**Fix.** Rule 3 of [the nine](../nine-rules.md) already lets a site with no last word explain a crossing. But a new leader gave no verdict on a site that its predecessor had judged without, since it expected a stored one.
It now expects that only if the store has last sums for that rule. So the site explains the crossing for `unseen_for`, as it does after an edit.

**Test.** `a_takeover_from_the_last_release_pages_nobody_for_an_absence` was expected to fail. It passes, and also wants the page once the site has had its two minutes.
