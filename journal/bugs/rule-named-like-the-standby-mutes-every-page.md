# A rule named like the standby mutes every page

**Fixed.** Found by a tester of the operator's tools, with the script `rule_named_like_the_standby_mutes_every_page`.

**How it showed.** One team's rule `SafezoneStandby` fired, and the example's inhibition muted another team's page.

**Cause.** A rule's name is its `alertname`, and none was reserved.

**Fix.** A new file cannot have that name, nor `SafezoneWatchdog`, which would feed the dead man's switch. A stored one still runs.

**Test.** `a_new_rule_cannot_take_the_name_of_a_signal_to_alertmanager`.

**Cost.** Such a rule must be renamed at its next edit.
