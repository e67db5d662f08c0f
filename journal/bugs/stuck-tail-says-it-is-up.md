# A stuck `tail` said that it was up

**Fixed.** Found by a tester of the connectors' fixes, and caused by ce6b95c5. Its script is `stuck_tail_says_it_is_up`.

**How it showed.** While a batch hung for 30 s, the rule was SAFE, and then paged again.

**The cause.** Only the first heartbeat waited for `tail` to catch up.

**The fix.** Each one does.

**The test** is `a_tail_whose_batch_is_stuck_is_down_until_it_has_caught_up`.

**The cost.** A `tail` that is behind for 5 s makes its site UNCERTAIN.
