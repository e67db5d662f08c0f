# A total that was withheld was answered as not across

**Fixed.** In [the incident machine](../incidents.md) a key that is across only for what is absent has a change of its own, with no finding, so a replica lends it nothing. The test is `a_rule_is_not_said_to_be_back_while_the_total_of_a_key_is_withheld`.

The rest of this page is from before that.

Found by a tester of the core, on real processes.

**How it showed.** An edit made a `count()` with `below = 5000`, by customer, read a new field. For the whole window, a customer with 66 records was answered UNCERTAIN with `partial: {across: false}`, and so was its rule.
Both findings were untrue at their cut. No page was raised or resolved by them.

**Cause.** A withheld key publishes no finding. The rule's own finding took that for "none is across", and a replica lends the rule's finding to each key that has no change of its own.

**Fix.** Once a monitor has withheld a total, and for as long as the older part of its window is not known, the rule's finding has no side, just as when [some keys are not watched](own-finding-leaves-out-unwatched-keys.md).
A replica does not lend such a finding to a key. Nor does it lend one that is across while a total's reason is `lacks_field` or `short_log`, since that does not show whether another key is withheld. Only answers change: no alert, wait or page goes by these findings.

**Cost.** The calm keys of such a rule have no `partial` meanwhile either, since a replica is not told which keys are withheld. The rule has one more change. No format has changed.
