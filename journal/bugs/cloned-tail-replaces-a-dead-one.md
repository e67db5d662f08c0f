# A cloned `tail` took the place of a dead one

**Fixed.** Found by a tester of the connectors' fixes, and caused by ce6b95c5. Its script is `cloned_tail_replaces_a_dead_one`.

**How it showed.** The rule was SAFE while the first was still dead.

**The cause.** It was known by a number in its state, which a clone shares.

**The fix.** It is known by the machine's boot and the identity of its lock file.

**The test** is `only_the_same_state_stands_for_the_same_tail`.
