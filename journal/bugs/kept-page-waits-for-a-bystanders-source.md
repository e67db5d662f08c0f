# A page that was kept through maintenance waits for a healthy site's dead source

**Fixed** by [the nine rules](../nine-rules.md), which have no kept page and no movers. The rest of this file is from before that.

Found by a tester of the fixes, with `maintenance-beside-a-dead-exporter-never-resolves`. ff81bee6 has it for a mean. For a total it came with [the fix that keeps such a page beside a gap](maintenance-restart-resolves-a-high-total.md).

**How it shows.** A failing site restarts on maintenance, and meanwhile another site's exporter goes down for good. Once the failure is over, its page waits for that healthy site. Without maintenance it resolves.

**Cause.** By reading, the alert that fires again takes over the kept page, but not its movers. With none, any site that refuses records may be at fault.

**What is left to try.** Giving it those movers. They would then be too old for a failure that has moved, so it must get new ones too. It was not tried.

**Test.** `a_page_that_was_kept_through_maintenance_resolves_beside_a_bystanders_dead_source` was expected to fail.
