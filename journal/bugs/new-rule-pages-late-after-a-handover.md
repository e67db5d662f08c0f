# A rule that is added just after a pair's handover pages two minutes late

**Open.**

**Found by** the test that follows the guides. a8ed07c0 has it too.

**How it shows.** A pair's active member is stopped, and its shipper has no name. Some seconds later a rule is added, and a customer fails at that site. The rule is FIRING at once and gets `SafezoneUnconfirmed`, but pages only two minutes after the handover. An older rule with the same definition pages at once.

**Cause.** Not traced. The handover probably leaves a hole in the site's input, which explains the crossing for a rule that has no last word of that site.

**Test.** `a_rule_that_is_added_just_after_a_handover_pages_at_once` is expected to fail. No fix was tried.
