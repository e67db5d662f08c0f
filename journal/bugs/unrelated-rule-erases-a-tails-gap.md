# An unrelated rule erased the gap of a `tail` that returned

**Partly fixed.** Found by a tester of the connectors, with `unrelated-rule-erases-a-tails-gap`.

**How it showed.** With no `max_age`, a rule read windows of 10 s and a minute, and another had one of ten minutes. As a `tail` returned after 45 s, the first rule was SAFE at 2,491 for a true 6,000. Its page resolved, and came again.

**Cause.** [The gap](returning-tail-forgets-its-gap.md) was as long as the backlog was too old for every rule, while each rule drops what is too old for itself.

**Fix.** The site keeps the stretch in which the source was away, and gives each rule the part that was too old for it.

**Test.** `a_backlog_leaves_each_rule_the_gap_that_was_too_old_for_that_rule`.

**What is left.** A restart of the site keeps the longest of these gaps for all of its rules. A tester of the fixes showed with `two-restarts` that a long rule is then UNCERTAIN as its page is due to resolve,
which is 2 to 10 s late, and that a ticket says that a `tail` is down. The fix caused this. Saving the stretches themselves would mend it, and there was no time to try that.
`a_restart_gives_no_rule_the_gap_of_a_backlog_that_it_has_counted` is expected to fail.
