# A rule that was restored just after a pair's handover paged two minutes late

**Fixed,** by [the rule for returned sites](../returned-sites.md).

**Found by** the test that follows the guides. a8ed07c0 has it.

**How it showed.** A pair's active member is stopped, and its shipper has no name. Some seconds later a rule is removed and restored, and a customer fails at that site. The rule was FIRING at once and got `SafezoneUnconfirmed`, but paged only two minutes after the handover.

**Cause.** The handover leaves a short hole in the site's input. A new rule has no last word of that site, so [the closed hole explained the crossing](closed-hole-counts-for-a-window.md).

**Fix.** None of its own. The script that showed it paged 5 s after the failure in five runs of five at 632c4af9, which is a lease after the handover. With a8ed07c0 it had not paged after 28 s. So this file was probably written from a build that lacked that rule.

**What is left.** For a lease after any restart or handover, a rule that is new has the ticket in place of the page.

**Tests.** `the_guides_leave_each_others_alerts_working` stops the member before it restores the rule again, as it first did. `a_past_restart_does_not_hold_back_the_page_of_a_new_rule` has the cause.
