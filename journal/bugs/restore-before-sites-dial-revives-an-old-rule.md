# A restore before the sites had dialled let an old version of a rule decide

**Fixed.**

**Found by** a tester of the operator's tools, with `restore_before_sites_dial_revives_an_old_rule`.

**How it showed.** `store restore` ran before any site was linked. The backup's version of a rule then said SAFE for a whole window, at 501 against a limit of 100.

**Cause.** The store did not know yet that it was behind, so it planned a switch as for a new field. The sites' edition then looked like its own.

**Fix.** While a switch is planned, a site is ahead of the store if it has followed the same configuration from before the store had it. No rule is SAFE then, and with two such sites the switch is made at once.

**Test.** `rules_that_are_put_back_before_the_sites_are_heard_leave_no_old_version_to_decide`.

**Cost.** If the sites were themselves in the middle of that switch, the rule is UNCERTAIN for the rest of it, as after any restore that is noticed in time.
