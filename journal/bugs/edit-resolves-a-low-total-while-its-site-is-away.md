# An edit resolves a page while its site is away

**Fixed.** The outside review of ff81bee6 found it, with the script `edit_resolves_a_low_total_while_its_site_is_away`.

**How it showed.** The window was edited while the only failing site restarted. The page resolved, and came again.

**Cause.** Absence was taken never to bring a low total back, but it can through `min_records` or a difference. And a site with no sums held a page only by its share of the blame.

**Fix.** Any site that goes missing during an incident and leaves no sums holds it, unless more records could only add to a total that is enough.

**Test.** `a_page_stays_open_for_a_site_of_which_an_edit_has_left_no_sums`.

**Cost.** After new sums, a dead bystander [may hold such a page](dead-bystander-with-no-sums-holds-a-page.md) until it returns, is excused or is retired.
