# With no rules, a new leader is never ready

**Fixed.** `010f926` has it too. No answer is wrong, and nothing is lost.

Found by a tester who tried to break another fix, on real processes.

**How it showed.** The last rule was removed, and the coordinator restarted. `/readyz`, `/v1/rules` and `/v1/events` then gave 503, with an error that blames an empty store or a wrong clock. A takeover does the same.
`rules apply` with a rule, sent straight to a coordinator, ends it.

**The cause.** The leader does grant a read lease. Its epoch is the start of the new term (`Commits::new`), and a replica serves under a lease only once the store has that epoch.
The store's epoch is that of its last change. A new leader restates every rule, which as a rule closes the gap at once. With no rule there is no change, so the gap stays.

**The fix.** While there is no rule and the term has had no change, the lease names epoch 0. It covers no status, and a replica still serves under it only once its copy of the store has the leader's term.
A leader whose sites say that the store has lost an edit stays unready, as before. Its rules may be what was lost, and it must not pass for a healthy pager.

**The cost.** None. No format changes, and a standby of an earlier release serves under such a lease too.

**The tests.** `a_new_leader_with_no_rules_has_a_lease_that_can_be_served`, and `a_leader_whose_store_has_lost_every_rule_has_no_lease_that_can_be_served` for the exception.
