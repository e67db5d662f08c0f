# A paused site paged as it returned

**Fixed.** A tester of the core's fixes found it, with the script `paused_site_pages_as_it_returns`. A tester of the connectors saw a site that woke take its live `tail` for down.

**How it showed.** A site was paused for longer than the window, and its shipper retried everything. As it returned, low totals with no `for` paged, and resolved a second later. Its open page could likewise resolve and come again.
After a pause of 6 s, its rules said `source_down` for a second, and a ticket opened.

**Cause.** Shippers got their second to catch up only after a site's process had started. And a site counted its own pause toward a source's silence.

**Fix.** The leader gives that second to any site that returns with smaller sums of a total. A site leaves its own pause out of a source's silence, and reports [a gap that does not grow](site-restart-pages-before-its-shipper-catches-up.md) until it hears that source.

**Tests.** `a_paused_site_pages_nobody_before_its_shippers_have_caught_up`, `a_paused_site_resolves_no_page_before_its_shippers_have_caught_up` and `a_site_that_wakes_lacks_a_sources_input_and_does_not_take_it_for_down`.
Eight pauses of real sites then gave no `source_down`. The first tester's script was not run again.

**What failed.** At first every pause was left out, so a site that kept stalling was SAFE over a dead `tail`. A tester of the fixes showed that with `stalling-site-is-safe-over-a-dead-tail`.
Now only the first of each silence is: `a_site_that_keeps_stalling_still_misses_a_dead_source`.

At first a share waited if any of the site's sums was smaller, as after a true recovery. That made the plan `cut-of-no-site-outlasts-a-return` 31 ms late.
Then shares did not wait at all, and a tester of the core showed that a paused site paged again (`paused-site-pages-falsely-again`): fewer records leave a site's own share as it is, but not the fleet's.
Now a share waits only if the records that the site lacks, taken to be as before, would undo the change. For a calm key, those are counted from the floor that it had lent. The test is `a_paused_site_takes_no_share_across_before_its_shippers_have_caught_up`.

**Cost.** The leader cannot tell a pause from a cut link. So a true change that a returning site brings by its smaller sums is up to a second later. A key with few records can have fewer by chance: seed 8800106129 is 31 ms late for that, one of 600.

**What that left.** A site that is still short of records after that second can take a share across, or back. That is [the slow shipper's bug](site-restart-pages-before-its-shipper-catches-up.md), and `a_returning_site_takes_no_share_across_while_its_window_fills` was expected to fail.
With the script `returning-site-pages-a-share`, by a tester of the connectors, a rule without keys still paged within that second, as a site that `tail` feeds woke.
By reading, the gap that the site then reported made its empty sums its stand-in. [The earlier one is now kept](woken-site-pages-a-fall.md), but that script was not run again.

**The later fix.** [Sources now say what they cover](../sources.md). A site that returns has a hole until its sources have caught up, however long that takes. `a_returning_site_takes_no_share_across_while_its_window_fills` passes.
