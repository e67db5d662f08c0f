# Rolling a coordinator back resolved the pages of every rule with `for`

**Fixed.**

Found by the outside review of `010f926`.

**How it showed.** Under a leader of fc11f08, each such alert turned SAFE, and paged again after its `for` (`rollback_resolves_pages`). The runbook's rollback also stopped at the first node.

**The cause.** An alert's state held the fingerprints of its waits in the field where that release looks for the fingerprint of its rule, so it took the state for another rule's.
The runbook looked for a metric that the release lacks.

**The fix.** That field holds the rule's fingerprint again, and those of the waits have a field of their own. States with either meaning are still read. The runbook and the table of wire versions are corrected.

**The test.** `an_alerts_state_is_stored_with_its_rules_own_fingerprint_in_the_first_field`.

**What it cost.** Nine bytes in each stored state. The first leader of this release writes every state anew.
