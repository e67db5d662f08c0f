# A dead bystander with no sums holds a page

**Fixed** by [the nine rules](../nine-rules.md). A site's verdict is stored as it leaves, and outlives an edit. The rest of this file is from before that.

It is what remained of [`healthy_site_that_dies_in_an_incident_holds_it_for_good`](healthy-site-that-dies-in-an-incident-holds-it-for-good.md), which a tester of pages found.

**How it showed.** A healthy site died in an incident, the window was edited, and the page of a total stayed open.

**Cause.** Last sums were kept only for the same windows, so nothing told a bystander from a site whose absence brought the value back.

**Fix.** They outlive an edit of the windows, scaled to the new lengths. That also keeps an absence from paging after such an edit.

**What is left.** After a new value, an upgrade from ff81bee6 or a full store there are no sums, and such a site still holds the page until it returns, is excused or is retired. To go by the movers alone would resolve pages in their incidents. Nothing else was tried, and `a_dead_bystander_does_not_hold_a_page_after_an_edit_of_the_value` was expected to fail.

**Test.** `a_dead_bystander_with_no_sums_does_not_hold_the_page_of_a_total` and `a_new_window_pages_nobody_for_an_absence`.

**Cost.** About 25 bytes in the store for each rule and region.
