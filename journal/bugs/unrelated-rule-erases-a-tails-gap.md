# An unrelated rule erased the gap of a `tail` that returned

**Fixed.** Found by a tester of the connectors, with `unrelated-rule-erases-a-tails-gap`.

**How it showed.** With no `max_age`, a rule read windows of 10 s and a minute, and another had one of ten minutes. As a `tail` returned after 45 s, the first rule was SAFE at 2,491 for a true 6,000. Its page resolved, and came again.

**Cause.** [The gap](returning-tail-forgets-its-gap.md) was as long as the backlog was too old for every rule, while each rule drops what is too old for itself.

**Fix.** The site keeps the stretch in which the source was away, and gives each rule the part that was too old for it.

**The first fix** saved only the longest of these gaps, for all rules alike. A tester of the fixes showed with `two-restarts` that a long rule was then UNCERTAIN as its page was due to resolve,
which was 2 to 10 s late, and that a ticket said that a `tail` was down. The site's state now holds the stretches themselves. That script was not kept, so it was not run again.

**Test.** `a_backlog_leaves_each_rule_the_gap_that_was_too_old_for_that_rule_also_after_restarts`.

**Cost.** One more field in the site's state, of at most four stretches. A state without it opens as before.
