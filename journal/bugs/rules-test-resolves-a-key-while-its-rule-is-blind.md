# `rules test` let a key recover while its rule was blind

**Fixed.** Found by the outside review of ff81bee6. Its script is `rules_test_resolves_a_key_while_its_rule_is_blind`.

**How it showed.** A case was SAFE where a fleet with the same records was FIRING.

**Cause.** Blindness was laid over the result at the expected tick, and the history knew nothing of it.

**Fix.** In the history, no incident ends at a tick at which its rule is blind.

**Test.** `a_key_does_not_recover_while_its_rule_is_blind`.

**Cost and limits.** A fleet may hold the page until the gap has left the window. A case gives the earliest tick, as it does for every wait.
