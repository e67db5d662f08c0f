# A site that never sends its large updates holds a rule at 503 again and again

**Fixed.**

Found by a reviewer who tried to break the fix for [a liar that was never missing](liar-never-missing.md).

**How it showed.** In a story, the site of [`liar_never_missing`](liar-never-missing.md) was left to run for 50 s. It was missing after 10 s, came back at once, and held the rule for another 10 s. The rule had a status for a quarter of
the time. An honest site whose line cannot carry its start in 10 s would do the same.

**Cause.** A site is present again as soon as it has confirmed the leader's plan, and each return gave it a new 10 s.

**Fix.** A site that has used up its 10 s with parts still to send is on probation. It stays missing until the leader has its updates, which are fetched while no rule waits for them. For 90 s after that, large parts
are no excuse for being late.

**Test.** `a_site_that_never_sends_its_large_updates_holds_up_the_rule_only_once` in the stories, which fails without the fix.

**Cost.** Such a site is missing for all rules until its updates have come, and comes back one probe later than another would. A new leader knows nothing of the probation.
