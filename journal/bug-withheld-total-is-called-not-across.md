# A total that was withheld was answered as not across

**Open** for one case that was seen only by reading. The case that was found is fixed. It came with [the fix that withholds such totals](bug-new-field-pages-everyone.md), so `010f926` does not have it.

Found by a tester of the core, on real processes.

**How it showed.** An edit made a `count()` with `below = 5000`, by customer, read a new field. For the whole window, a customer with 66 records was answered UNCERTAIN with `partial: {across: false}`, and so was its rule.
Both findings were untrue at their cut. No page was raised or resolved by them.

**Cause.** A withheld key publishes no finding. The rule's own finding took that for "none is across", and a replica lends the rule's finding to each key that has no change of its own.

**Fix.** Once a monitor has withheld a total, and for as long as the older part of its window is not known, the rule's finding has no side, just as when [some keys are not watched](bug-own-finding-leaves-out-unwatched-keys.md).
A replica does not lend such a finding to a key. Nor does it lend one that is across while a total's reason is `lacks_field` or `short_log`, since that does not show whether another key is withheld. Only answers change: no alert, wait or page goes by these findings.

**Cost.** The calm keys of such a rule have no `partial` meanwhile either, since a replica is not told which keys are withheld. The rule has one more change. No format has changed.

**What is left.** The replica goes by the rule's reason, so it can still lend the finding if another reason, such as a missing site, comes first while a second group is across or a flood goes on. That takes three troubles at once, and was seen only by reading.
It has no test. A replica is told the same whether or not a total is withheld then, so a test needs a real leader and a replica together, which no story has.

**Tests.** `a_rule_is_not_said_to_be_back_while_the_total_of_a_key_is_withheld` and `a_key_whose_total_may_be_withheld_is_not_answered_as_not_across` fail without the fix. The first also shows that the key fires once its window is whole.
