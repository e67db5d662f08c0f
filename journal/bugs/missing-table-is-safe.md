# A rule whose table does not exist is SAFE

**Fixed.** Found by [the outside check](../outside-check-of-the-ledger.md).

**How it showed.** Apply a rule with `table = "typo"` and `above = { column = "limit" }`, and send it failures. It watched no key, since it has no default. `rules apply` warned of that, but the rule was SAFE and raised no ticket.
Such a typo in an edit also resolved every page of the rule.

**The rule now.** Such a rule is UNCERTAIN with the reason `no_table`, and its cuts decide nothing.
The first try only held its incidents, as while the store lacks an edit. A review found that those then paged again once the table was back, if a site was missing, and that a key was SAFE for a beat as the table came.
Refusing the rule was the other option. But a portal's first row makes the table, and that needs a rule which reads it.

**The test.** `a_rule_that_lacks_its_table_and_has_no_default_is_not_safe_and_resolves_nothing`.
