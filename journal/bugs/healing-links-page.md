# Links that healed one by one paged for what was never across

**Fixed.**

Found by [the outside check](../independent-check.md), as its finding AO, and then taken up by the outside review of `010f926`.

**How it showed.** The coordinators lost all sites for a few seconds. As the links came back, the leader paged for customers that were across over the first few sites alone (`healing_links_page`, also with `3`).

**The cause.** Each site's return was judged at once, over the sites at hand.

**The fix.** After a return that leaves others missing, no finding is made for 0.9 s. Each further return extends that, to 1.8 s at most, and such spells are 3 s apart unless all sites have come back.

**The test.** The story `the_first_sites_to_return_do_not_page_by_themselves`, which fails without the fix. `a_site_that_returns_alone_pages_within_3_s` shows that a real partial finding keeps its deadline.

**What it cost.** A partial finding can come up to 1.8 s later, within the 3 s that it has after a site's return.

**Review.** Sites that returned 1.1 s apart still paged (`sites_that_return_over_a_second_apart_do_not_page_by_themselves`). Now, if most sites were missing, each return that leaves fewer missing gives the rest 1.2 s,
for up to 10 s in all. A real partial finding then pages 1.2 s and a cut after the last return. Sites that return further apart than that are judged one by one, since a finding is due 3 s after each return.
The first fix also held findings back when only a few sites were missing. Under 30% loss, where leaders last only seconds, that starved them, and
`a_fleet_outlives_the_links_that_heavy_loss_ends_and_its_lateness_is_counted` failed. A spell now begins only while most sites are missing.
A key whose cut fell into a spell was left out of the cut that followed it, and so waited for the next beat too (`a_finding_that_was_put_off_does_not_wait_for_the_next_beat`). It is now asked for.
