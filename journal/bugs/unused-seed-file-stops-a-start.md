# A mistake in an unused `--config` stops a start

**Fixed.**

Found by a tester of the operator's tools, on real processes. `010f926` has it too.

**How it showed.** A coordinator whose store had rules, and a site that had its `rules.toml`, refused to start once `--config` had a typo or was gone. Such a typo lies unseen until the next reboot or upgrade.

**Cause.** Both compiled the file before they looked at what they had.

**Fix.** If the file cannot be used, a site looks for rules of its own, and a coordinator reads the store before it starts anything else. With rules there, the mistake is a warning. Without, it stops the start as before.

**Cost.** None with a sound file. A coordinator with a bad file still exits if it cannot read the store in time, since it cannot tell whether that is empty. Its service manager must start it again.

**Test.** `a_mistake_in_config_stops_only_a_node_that_has_no_other_rules`, on real processes.
