# After a takeover, a key that has just recovered fires again on an older cut

**Fixed.**

Found by a sweep of the simulator.

**How it showed.** A key of a rule whose `for` is a lease had a partial finding that was across at a heartbeat. The doubt about its site ended, and the key was SAFE on a cut
2.5 s later. The leader was lost before the next heartbeat, and the next one said FIRING on the cut of that same heartbeat, for 3 s. It came from 1 seed in 3,000.

**The cause.** A new leader looks back to the last heartbeat. The store kept no state for a key that is at rest, so nothing said that the key had been judged since.

**The fix.** A key that comes to rest between two rounds keeps a state with the tick of that cut, until the next round. A key that fires stores the tick of such a cut too:
in the plan `takeover-resolves-on-an-older-cut`, a partial finding was said again between two beats, and the next leader undid it on the earlier one.

**The test.** The story `a_new_leader_does_not_go_back_to_the_heartbeat_before_a_key_recovered` and the plan `takeover-pages-on-an-older-cut`. Both fail without the fix.

**What it cost.** One more write for such a key. If an edit or a takeover comes before the next round, the key is cut and its SAFE is said again.
