# A site that pauses as the leader dies hides another site's failure

**Fixed.** Found by the outside review of a8ed07c0.

**How it showed.** The leader was killed, a large site was paused, and a customer failed at another site. It had no page until the paused site woke, although that site had never served it.

**Cause.** The store had no room for the large site's last word. A site with no word explains any crossing in the first finding without it.

**Fix.** The new leader [takes that word from its mirror](../words-from-the-mirror.md). The page now comes after 2.3 s.

**Test.** `a_customer_that_fails_elsewhere_just_then_is_paged_whatever_the_store_has`.

**What is left.** A leader with no mirror, such as a lone coordinator that restarts, cannot tell this from [its twin](site-lost-with-the-leader-pages-a-calm-value.md). It gives the ticket, and pages when the site returns, the value doubles or two minutes have passed.
