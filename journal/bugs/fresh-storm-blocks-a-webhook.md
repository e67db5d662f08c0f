# A storm just before a takeover holds back every rule's pages

**Fixed.** Known as "Fresh storm blocks a webhook".

**Found by** `a_new_leader_pages_for_another_rule_while_it_waits_for_a_floods_checkpoint`, which failed by chance on busy cores. The outside review of ff81bee6 found the case of a storm that is still growing.

**How it showed.** A new leader sent a webhook nothing until it had loaded the storm and repeated 1,000 of its pages. At five pages a second, another rule's page waited 200 s.

**Cause.** A note of progress names the pages that may leave next, and a new leader may add only as many as keep each repeat [within 1,000 ids](../pages-in-a-storm.md#repeats-within-a-thousand-ids). A storm could take all 1,000 places.

**Fix.** A window names at most 968 pages. When nearly that many are doubted, pages that already wait may take half of the places that are left, so the next leader has some too. Numbers that are yet to be given never get those places.
The room lasts for five takeovers in a row in which none of the repeats is recorded as delivered.

**Tests.** `a_storm_that_begins_just_before_a_takeover_leaves_room_for_another_rules_page` and `a_storm_that_is_still_growing_leaves_room_for_another_rules_page_through_takeovers_in_a_row`.

**Cost.** 968 pages run ahead of the store, where 1,000 did.

**What failed.** f3aded3e kept 32 of the unused numbers free, but then gave those places to the next 32 pages, which a growing storm took. ff81bee6 reverted it, because `a_storm_runs_ahead_of_the_store_…` wanted a new leader's first pages to be the old one's, in order.
Order is promised only within a group, and that test passed only because nothing could pass a full window. It now compares the repeats as a set, and checks that each comes once and within 1,000 ids.
