# After a reboot, on-call was told that a rule had resolved while a customer still failed

**Fixed.** Found by the outside review of a8ed07c0, with `reboot_resolves_a_failing_rule_at_alertmanager`.

**Cause.** After a cold start the open pages wait 5 s, in case the store is a backup. A resolution did not wait, so it was all that a restarted Alertmanager had of its rule.

**Fix.** A rule's resolutions wait for as long as its open pages do.

**Cost.** They can be 5 s late after a cold start, if the rule has other pages open.

**Test.** `after_a_cold_start_alertmanager_gets_no_resolution_of_a_rule_before_its_open_pages`.
