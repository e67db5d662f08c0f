# A withdrawn token worked again at a node that was issued later

**Fixed.**

**Found by** a tester.

**How it showed.** An admin token was commented out everywhere. A coordinator was then revoked and issued afresh, and took it.

**Cause.** Withdrawals were remembered for each node, and a new one began with none.

**Fix.** A new node begins with all that are withdrawn at nodes of its kind, revoked ones included.

**Test.** `a_withdrawn_token_stays_so_at_a_node_that_is_added_or_issued_afresh`.

**Cost.** `register.json` has a new field.
