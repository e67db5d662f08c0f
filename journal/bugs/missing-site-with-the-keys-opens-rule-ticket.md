# When the site with the keys is missing, a healthy one is accused of lacking a field

**Fixed.** While a site is missing, only a [required field](../gaps.md) opens the ticket, so the rule file says whether health checks may lack the key, and no dates are compared. The tests are
`a_site_that_seldom_has_a_key_is_not_accused_while_the_one_with_the_keys_is_missing` and `the_pager_learns_that_a_rule_is_blind_beside_a_missing_site_if_its_field_is_required`.

What follows was written while it was open.

Found by a tester who tried to break the fix for [a blind rule's ticket](missing-site-hides-blind-rule.md), on real processes. It came with that fix, which was kept: a needless ticket is better than a blind rule with none.

**How it shows.** One site had the customers. The others had health checks with no key, and one of them a customer now and then. The first stopped, and that customer left the window.
The rule got `SafezoneUncertain`, which said that records at the healthy site lack a field. Later keys there did not close it while the first site was away.

**The cause.** The leader asks whether the rule's blindness began after the site left. It dates that from when the last key left any site's window, and not from when the records without a key began.

**What was weighed.** To go by the first record without a key is a small change, but it was not made, since it loses a true ticket. A site that has always had health checks, and whose shipper drops the key during another's outage,
reports just the same: old records without a key, and a last key that has now left. Only the next key tells them apart, and that could at least close the ticket, if the pager could tell
[a trouble that is over from one that is hidden](blips-add-up-to-uncertain-for.md).

**The test.** `a_site_that_seldom_has_a_key_is_not_accused_while_the_one_with_the_keys_is_missing` is expected to fail.
