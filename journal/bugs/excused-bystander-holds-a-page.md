# An excused site holds a page that its records do not call for

**Fixed.** Found by `checks/promises.py --short`. It came with [the fix for restarts on maintenance](restart-on-maintenance-resolves-and-pages-again.md).

**How it showed.** While a site was away on maintenance, a recovered key's page stayed open although the value was back with that site's last records too. It showed in 3 of 14 runs that shared one machine.

**Causes.** The first guess, that the leader lacked that site's sums, was wrong: it had them in every case that was traced. Trials of six maintenances in a row showed three causes.

| Cause | Fix |
|---|---|
| A site with half of the blame held the page whatever it had last said, even if it had been seen to recover | Blame alone parts no page from its status. An excused site holds one by its sums, or if the leader lacks those |
| A key fell silent everywhere just after a restart, and the restarted site was taken to have missed as many records as before | That guess [falls as the other sites do](stopped-scrape-raises-a-page.md) |
| A page was rightly kept, the site returned, and the value then stayed between `recover_at` and the limit. The judge wanted it resolved | The judge was wrong, since nothing recovers short of `recover_at`. Its deadline now runs only while the true value is back |

**Test.** `an_excused_site_that_was_seen_to_recover_holds_no_page`. The judge `only_an_excused_sites_records_hold_a_page` is no longer marked, and was [reviewed](../review-of-the-judge-of-excused-sites.md). In four such trials it failed 11 of 151 checks before, and 0 of 166 after.

**Cost.** If a site's failure grows after its last sums, and the value is back with those, its page resolves during the maintenance and comes again after it.
