# A key was SAFE past its deadline after the leader had spent a lease on fetching

**Fixed.**

Found by the simulator, in the plan `flooded-leader`, and then taken up by the outside review of `010f926`.

**How it showed.** On a line too narrow for a rule's state, as in the plan `flooded-leader`, a wait of `for` began again, and the key was served as SAFE meanwhile.

**The cause.** The leader judges no round while it fetches, and then skips to the latest. The sites no longer have the ticks between, so the wait lapsed.

**The fix.** The wait cannot go on, since nobody knows whether the value was back in that time. So after a skip of over a lease, a key that is across and has no wait is UNCERTAIN (`unknown_past`)
until it is back or its `for` is over.

**The test.** The story `a_key_whose_wait_lapses_while_the_leader_is_fetching_is_not_safe`, which fails without the fix.

**What it cost.** The alert is still late. `flooded-leader` stays a known failure for that.
