# A short absence pages a failing customer again

**Fixed** by [the nine rules](../nine-rules.md). Such a key waits for the site for `unseen_for`, and beyond that it is a stated bias. The rest of this file is from before that.

The outside review of ff81bee6 found it, with the script `short_absence_pages_a_failing_customer_again`.

**How it showed.** A third of the sites paused for 8 s, and 2 to 4% of the failing customers got a second page.

**Cause.** Holders with three quarters of the blame made any relapse a new failure. That blame dated from a key's first few records.

**Fix.** A failure is the holders' alone only if records at hand are seen to be well, whatever the blame.

**What failed.** Asking only that the records at hand were not failing still paged 1 of 879 again. By reading, that key had none at hand. One run since has paged 0 of 870 again, which is too few to prove that.
92d6f255 removed that share, so that a relapse within a lease was always the same incident. Then a real failure elsewhere within that lease never paged, and `an_alert_that_cannot_resolve_while_a_site_is_down_does_not_mute_the_next_incident` failed.

**A second cause.** The same script still gave one or two of about 860 customers a second page, in 5 of 32 runs on overloaded cores, at eda14fda and after it.
The one that was traced had exactly `min_records` records. Its page resolved 2.8 s into the pause, when an old record at hand left the window. The newer one that made up for it was most likely at a paused site, whose last sums lacked it.
The leader cannot tell that site from a bystander. So a key whose records are too few, and are failing, now waits for any site that has left during its incident, for the first lease of that absence. A forgotten key already did.

**What is left.** After a longer absence the page can still resolve and come again. With no such bound, one dead site would keep all those pages open, against the promise that a page resolves beside a bystander.

**Test.** `a_customer_that_fails_everywhere_does_not_page_again_for_a_dip_in_its_records` and `a_failing_customer_does_not_page_again_after_a_moment_with_no_records_at_hand`.
`a_customer_with_just_enough_records_stays_paged_when_a_site_leaves_with_its_newest` shows the second cause. `a_customer_with_just_enough_records_stays_paged_through_an_absence_of_over_a_lease` was expected to fail.

**Cost.** A page that ends for too few records does so only once no site has left for a lease, or its records are gone or well. A dip that lasts over a lease still makes the next crossing a new incident, as the guarantees demand.

**Not for a site on maintenance.** `checks/promises.py --short` once saw the page of a key under `min_records` held for such a site, although its records did not explain that. By reading, this lease was the cause, so it now leaves those sites out. That has no test of its own, and no tester has tried it.
