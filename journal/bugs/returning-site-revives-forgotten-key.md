# A returning site paged for a key that had been forgotten

**Fixed.**

Found by a tester of the core, on real processes. `010f926` has it too.

**How it showed.** `forget_after` was shortened while a site was down, and the page of a customer that had left was resolved. When the site returned, that key was FIRING for a beat and paged again.

**Cause.** The site answered the first cut from a tick that it had sealed under its old rules. Those sums were taken to be right for the new rule, but the table still had the key.

**Fix.** A table that was sealed under a longer `forget_after` is not used if it has a key whose sums are all zero. The site says `filling` for that tick, as it does after `max_groups` is lowered, and answers from the ticks that it seals under the new rule.

**Cost.** An edit that shortens `forget_after` can leave the rule UNCERTAIN with `filling` until the next tick at which it is judged, if some site has a silent key. A key that is still remembered fires from then on.

**Test.** `a_table_with_a_silent_key_is_no_use_once_forget_after_is_shorter` fails without the fix.
