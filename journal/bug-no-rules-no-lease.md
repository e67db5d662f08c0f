# With no rules, a new leader is never ready

**Open.** `010f926` has it too. No answer is wrong, and nothing is lost.

Found by a tester who tried to break another fix, on real processes.

**How it showed.** The last rule was removed, and the coordinator restarted. `/readyz`, `/v1/rules` and `/v1/events` then gave 503, with an error that blames an empty store or a wrong clock. A takeover does the same.
`rules apply` with a rule, sent straight to a coordinator, ends it.

**The cause.** The leader does grant a read lease. Its epoch is the start of the new term (`Commits::new`), and a replica serves under a lease only once the store has that epoch.
The store's epoch is that of its last change. A new leader restates every rule, which as a rule closes the gap at once. With no rule there is no change, so the gap stays.

**Why it is open.** No fix has been tried. It was found too late for a change to the protocol to be tested. A lease that covers no rule could name the stored epoch, but other code takes a lease's epoch to be of its term.

**The test.** `a_new_leader_with_no_rules_has_a_lease_that_can_be_served` shows it, and is expected to fail.
