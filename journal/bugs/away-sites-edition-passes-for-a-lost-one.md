# After a lost store, a site that had missed the last edit kept its rules UNCERTAIN

**Fixed.**

**Found by** a tester.

**How it showed.** The coordinator's `--config` was the running rules, so the empty store lacked nothing. A site then returned with the rules from before, and only `store confirm` ended `store_behind`.

**Cause.** A store learns how far editions are known only as a lost one is made again, and none had been lost.

**Fix.** If two sites come with an edition that is just like the one that the store began with, every earlier one counts as known.

**Test.** `an_empty_store_with_the_running_rules_takes_a_site_that_missed_the_last_edit_for_behind`.
