# A rule whose table does not exist is SAFE

**Open.** Found by [the outside check](../outside-check-of-the-ledger.md).

**How it shows.** Apply a rule with `table = "typo"` and `above = { column = "limit" }`, and send it failures. It watches no key, since it has no default. `rules apply` warns of that, but the rule is SAFE and raises no ticket.
A rule that selects no site is UNCERTAIN in the same position.

**What would mend it.** A reason of its own, for a rule with no default whose table is not in the store.

**The test.** There is none yet.
