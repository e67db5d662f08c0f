# A healthy site that is lost with the leader pages a calm value

**Fixed.** Found by [the outside check of 0.3.0](../outside-check-of-0.3.0.md#what-broke).

**How it showed.** One site's good records kept a customer calm. It was lost together with the leader, a few seconds after errors had risen elsewhere, and the customer paged on still data.

**Cause.** The stored word was from before that rise. It lacked the floor that the site had lent since or, under a plain rule, its newer sums.

**Fix.** [The mirror's word comes first](../words-from-the-mirror.md), and a floor or an omission from the store no longer shows that the others were calm. A plain rule stores its sums as soon as the old ones would page.

**Tests.** `a_value_that_the_site_has_only_just_kept_calm_is_not_paged`, and the stories `site_is_lost_with_the_leader` and `returned_site_leaves_with_the_leader` of `checks/handovers.py`.

**Cost.** If a site is lost together with every coordinator, a customer that truly crosses just then gets the ticket, and its page up to two minutes later.
