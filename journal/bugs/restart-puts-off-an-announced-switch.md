# A takeover put off an announced switch by a whole `for`

**Fixed.**

**Found by** a tester of the operator's tools, with `restart_puts_off_an_announced_switch`.

**How it showed.** After a rolling restart, the earlier version of a rule with `for = "30s"` said SAFE for 33 s past the announced switch.

**Cause.** The incoming version's waits were only in the leader's memory, so each new leader watched for `for` and a lease first.

**Fix.** They are stored with the other states, under a name that no rule can have. An earlier release deletes them as states of a rule that is gone.

**Test.** `a_takeover_puts_off_neither_a_switch_nor_the_page_of_the_new_version`.

**Cost.** During an overlap, the incoming version's pending keys are stored at every round.

## A switch to other keys

At first a takeover still put off a switch that gives records other keys. After a long stop the new key's wait may start again, and the old key's page must not end before that is over.
Now the switch waits only while some key's wait has in fact started again, or has an unknown past. `a_takeover_does_not_put_off_a_switch_that_changes_a_rules_keys` shows that.
