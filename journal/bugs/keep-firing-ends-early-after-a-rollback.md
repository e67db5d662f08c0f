# After the store went back, an alert could recover before its `keep_firing_for` was over

**Fixed.** It was seed 922001923, which fails at `928f132` too.

Found by a sweep of the simulator.

**How it showed.** The store lost its last two writes, the lone coordinator restarted, and the only site was then down for 3.6 s. A key of a rule with `keep_firing_for = "12s"` turned to "not across" 2 s later.
With every site at hand, the same fault made an alert SAFE, and resolved its page, before its time.

**The cause.** The old store held a wait to recover, and had forgotten the finding that ended it. A new leader looks back only 3 s, and a wait goes on over a gap of up to a lease. So the forgotten ticks counted as "back".

**The fix.** After every coordinator has restarted, a wait to recover goes on only if its first finding leaves out no judged tick. Otherwise it starts again.

**The cost.** After some 4 s or more with no leader, an alert that was waiting to recover fires for all of `keep_firing_for` again. The guarantees already allowed that. At first [failovers and edits paid that too](hand-over-restarts-a-wait-to-recover.md).

**What was tried first.** A partial finding over no site was made to count for no wait. That left the case with all sites at hand, and made partial findings late in three saved plans, so it was undone.

A wait of `for` had [the same bug](for-goes-on-over-a-forgotten-dip.md).

**The tests.** `a_wait_to_recover_does_not_go_on_over_ticks_that_the_store_has_forgotten`, and the plan `keep-firing-ends-early-after-a-rollback`.
