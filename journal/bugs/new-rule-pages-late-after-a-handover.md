# A rule that is restored just after a pair's handover pages two minutes late

**Open.**

**Found by** the test that follows the guides. a8ed07c0 has it too.

**How it shows.** A pair's active member is stopped, and its shipper has no name. Some seconds later a rule is removed and restored, and a customer fails at that site. The rule is FIRING at once and gets `SafezoneUnconfirmed`, but pages only two minutes after the handover. An older rule with the same definition pages at once.

**Cause.** Not traced. The handover probably leaves a hole in the site's input, which explains the crossing for a rule that has no last word of that site.

**Test.** None yet, and no fix was tried. A shorter test, with a rule that had never run and no pause between its steps, paged in time. The fault has shown every time that a rule was removed after the handover, and brought back by `store restore` 3 s later.
