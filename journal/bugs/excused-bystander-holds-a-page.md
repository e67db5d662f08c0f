# An excused site holds a page that its records do not call for

**Open.** Found by `checks/promises.py --short`. It came with [the fix for restarts on maintenance](restart-on-maintenance-resolves-and-pages-again.md).

**How it shows.** While a site is away on maintenance, a recovered key's page stays open although the value is back with that site's last records too. That lasts for two minutes and the rule's own wait at most. It showed in 3 of 14 runs that shared one machine.

**Cause.** It is not traced. By reading, the leader has no sums of that site for such a key, or only old ones, and so waits for it.

**Why the fix stays.** Without it, a restart resolves a live page and pages again, which is worse. No mend has been tried.

**Test.** The judge `only_an_excused_sites_records_hold_a_page` is expected to fail.

**What that did to a fault test.** `incidents_follow_the_findings` demanded an open incident exactly while the status is not SAFE, and a review agreed that the promises rule that out on maintenance. It now leaves those two minutes to the new judge, and is unchanged elsewhere.
**While the new judge is marked, no page that is held or withheld in those minutes fails CI.** The review found its first form too loose, since the excused site did not have to matter. That was mended, and not reviewed again. It still counts the draining records of other missing sites.
