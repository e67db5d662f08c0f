# A site that sent each large update just in time held its rule up for good

**Fixed.**

Found by a reviewer who [attacked the fixes for tokens, disks, links and readers](../attacks-on-the-edge.md).

**How it showed.** In a story, one site had a large update every 9 s and took about 7 s over each. Its rule had no status for 48 s of 72, and the site was never named.

**Cause.** Each wait had 10 s of its own, and only one that used all of them [put the site on probation](liar-returns-to-hold-the-rule-again.md).

**Fix.** The waits add up. Time counts once it is past a cut's deadline, while the line has room for the site and the rule has no status and waits for nobody else. It is forgiven at a tenth of that pace. At 10 s the site is missing and on probation.
The same story now has no status for about 12 s.

**Test.** `a_site_that_sends_each_large_update_only_just_in_time_cannot_hold_up_the_rule_for_good`, which fails without the fix.

**Cost.** An honest site whose line is that slow is now called missing, where its rule was answered with 503. A site that keeps its delays to a tenth of the time is still waited for, and a new leader begins the count afresh.

**Review.** An honest site with a wave of new keys every 9 s was given six slow lines, for 270 s each. The first fix counted its delays even under a rule with a long `for`, which has the time to wait.
On three lines that site was called missing, and the rule was UNCERTAIN for 88 to 208 s, although it had never lacked a status. Now only time without a status counts, and the rule stays SAFE on all six
(`a_slow_site_is_not_missing_while_its_rule_has_the_time_to_wait`). Under a rule with no `for`, the site is named on those three lines, after 14 to 26 s of 503, and is then missing for most of the time.
