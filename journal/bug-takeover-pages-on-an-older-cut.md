# After a takeover, a key that has just recovered fires again on an older cut

**Open.** The plan `takeover-pages-on-an-older-cut` is a known failure. It came from 1 seed in 3,000.

**How it showed.** A key of a rule whose `for` is a lease had a partial finding that was across at a heartbeat. The doubt about its site ended, and the key was SAFE on a cut
2.5 s later. The leader was lost before the next heartbeat, and the next one said FIRING on the cut of that same heartbeat, for 3 s.

**Cause**, from reading the story. A new leader looks back to the last heartbeat. The store keeps no state for a key that is at rest, so nothing says that the key has been judged since.

**What was tried.** Nothing yet. The store could keep the last tick judged for each rule, and not only for each alert.
