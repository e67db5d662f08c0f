# A keyed sum resolves without a dead site's part

**Fixed,** but for two stated biases. The last paragraph has what came after the rest. A tester of the core found it, with the script `keyed-sum-resolves-without-a-dead-sites-part`.

**How it showed.** A site with +500 died while another had -1,000. A later page of `sum above 100` resolved at -100, while the true value was 400.

**Cause.** The site had stated a negative floor for the key. Its last word kept only positive floors, and a site that left before an incident is no suspect.

**Fix.** A last word keeps debts too. They hold a page until the presumed value is back by more than they add up to, and run out as last sums do. They open no page.

**What is left.** A site names no key that is within its share of the limit, has a petty debt, or shares its bucket with another debtor. Such a part still counts as nothing. There was no time to try that.

**Test.** `a_page_does_not_resolve_without_the_part_of_a_site_that_had_left_before_it`. `a_page_does_not_resolve_without_a_part_that_its_site_never_named` was meant to show what is left, and passes. So that is known only from reading.

**Cost.** A floor lies under the truth, so a page may be held for longer than the true sums would hold it. A tester of the core saw 78 s more, with the script `debt-holds-a-page`.
A floor does not say how far under it lies, so any smaller guess brings the early resolution back, which is worse. `a_page_resolves_once_it_is_only_just_back_with_the_part_of_a_site_that_had_left_before_it` is expected to fail. Each debt takes a row in the store.

[Later](../pages-after-the-rules.md), last words came to keep the debts that name no key. A part within the share of the limit, and how far a floor lies under the truth, are things that a silent site never says. Each is a bias with a test, and none is expected to fail.
