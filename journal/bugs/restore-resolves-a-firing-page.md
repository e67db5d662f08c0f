# After a restore of the store, an incident that was going on was SAFE, and its page resolved

**Fixed.**

Found by the outside review of `010f926`.

**How it showed.** The store came back from before an incident of a rule with `for`. The new leader served SAFE until that was over again, and on-call was told "resolved" (`restore_resolves_a_firing_page`, also `lone`).

**The cause.** A coordinator that has just started took its store's silence about an alert to mean that the alert was calm.

**The fix.** Such a coordinator looks for a gap: a site has followed a term that the store lacks, or the store's last word of any site is older than a running leader would have left it.
If an alert could have fired in the gap, whatever is across at first is UNCERTAIN with `unknown_past` until it is back or its `for` is over. That resolves no page.
The same holds for the rules that are applied again after a store has lost them (`a_rule_that_an_old_store_lacked_is_not_safe_when_it_is_applied_again`).
The checker allows that reason only for an alert that is across, after every coordinator has been lost.

**The test.** The story `an_alert_that_a_restored_store_has_forgotten_is_not_safe`. `a_coordinator_that_restarts_at_once_calls_a_new_crossing_pending` shows that a quick restart costs nothing.

**What it cost.** A backup from the term of the incident cannot be told from a store that nobody has written to since. So after all coordinators have been down for about as long as a rule's `for`,
a value that crossed meanwhile is UNCERTAIN, and not pending, until it fires. The reason is new in wire version 6 and in the store. Earlier releases show it as `unrecognized`.

**Review.** After a long outage of the coordinators, a key was `unknown_past` although the sites' past ticks showed that it had only just crossed. A whole finding that is back now ends the doubt
(`a_key_that_has_only_just_crossed_is_pending_after_a_long_outage`). Rules that were applied again to an empty store had been mended twice, and the code is now in one place. The trials `empty-store` and `lone-empty-store`
of `checks/operations.py` hold. A very recent backup, and an alert that only `recover_at` keeps firing, were [mended later](recent-backup-calls-a-firing-alert-safe.md).
