# A healthy site that dies in an incident holds it for good

**Fixed.** A tester of pages found it, with the script `healthy_site_that_dies_in_an_incident_holds_it_for_good`. It came with 92d6f255.

**How it showed.** A bystander died. A silent key's page then outlived `forget_after`. After a new window or an upgrade, a mean's page outlived its recovery.

**Cause.** Any site that went missing in an incident held it without end, if the key was forgotten or the site had left no sums.

**Fix.** A site whose last sums show that it did not know a forgotten key holds its page only for the first lease of its absence.
One with no sums does not hold the page of a mean, a ratio or a quantile once all the movers are at hand and well.

**Test.** `a_dead_site_that_never_had_a_silent_key_does_not_hold_its_page` and `a_dead_bystander_with_no_sums_does_not_hold_the_page_of_a_mean`.

**Cost.** As in ff81bee6, such a page may resolve although the missing site has a record or a failure that no leader noted. [Other values still wait](dead-bystander-with-no-sums-holds-a-page.md).
