# After the store went back, an alert could fire before its `for` was over

**Fixed.**

Found by a person or a test that was not recorded.

**How it showed.** Under `for = "9s"` a value crossed, was back for 3 s, and crossed again. The coordinator restarted on a store from before that dip, and paged 5.6 s after the second crossing.

**The cause.** The old store held the first wait, and had forgotten the finding that ended it. A new leader looks back only 3 s, and a wait went on over a gap of up to a lease. A dip while no coordinator ran was missed in the same way.

**The fix.** After every coordinator has restarted, a wait goes on only if its next finding leaves out no judged tick. Otherwise it starts again. The alert may as well have fired in those ticks, so it is UNCERTAIN with `unknown_past` meanwhile,
and an open page stays open. A `for` of a lease or more is looked at only once in a lease, and any longer gap already ended it.

**The cost.** If every coordinator is down for over 2 s or so while such a `for` runs, the page comes up to that `for` later, which is less than a lease. The guarantees allow that an outage breaks a wait.
If the store was intact, the UNCERTAIN is [needless](long-outage-doubts-a-new-wait.md).

**The tests.** `a_wait_of_for_does_not_go_on_over_a_dip_that_the_store_has_forgotten`, and `a_short_wait_of_for_survives_a_quick_restart_of_every_coordinator` for the other side.
