# A site that sent each large update just in time held its rule up for good

**Fixed.**

**How it showed.** In a story, one site had a large update every 9 s and took about 7 s over each. Its rule had no status for 48 s of 72, and the site was never named.

**Cause.** Each wait had 10 s of its own, and only one that used all of them [put the site on probation](bug-liar-returns-to-hold-the-rule-again.md).

**Fix.** The waits add up. Time counts once it is past a cut's deadline, while the line has room for the site and the rule waits for nobody else. It is forgiven at a tenth of that pace. At 10 s the site is missing and on probation.
The same story now has no status for 12 s.

**Test.** `a_site_that_sends_each_large_update_only_just_in_time_cannot_hold_up_the_rule_for_good`, which fails without the fix.

**Cost.** An honest site whose line is that slow is now called missing, where its rule was answered with 503. A site that keeps its delays to a tenth of the time is still waited for, and a new leader begins the count afresh.
