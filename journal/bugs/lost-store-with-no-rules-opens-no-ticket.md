# A lost store whose `--config` has no rules opened no ticket

**Fixed.** Found by a tester of the operator's tools, with the scene `norules`. ff81bee6 has it too.

**How it showed.** Nothing was watched, and no ticket came. The 503 blamed an empty store or a wrong clock.

**The cause.** Such a leader [gets no read lease](no-rules-no-lease.md), so that it does not pass for a healthy pager. Paging began only with a lease, and the ticket belonged to a rule.

**The fix.** It pages for the 10 s that any leader may without a lease, and opens a `SafezoneUncertain` with no rule. The 503 says what to run.

**What failed.** Giving it a lease was written first, and taken out. It would have kept the watchdog alive while no rule runs.

**The test** is `a_lost_store_that_begins_with_no_rules_opens_a_ticket_and_says_why`.

**The cost.** The watchdog lapses up to 10 s later. A receiver that is away for those 10 s gets no ticket. `/readyz` still gives 503, so the restore must go to a coordinator's own URL.
