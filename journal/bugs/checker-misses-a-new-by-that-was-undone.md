# The checker forbade a resolution for a new `by` that had since been undone

**Fixed.** The mistake was the checker's. It was seed 950198362.

Found by a sweep of the simulator.

**How it showed.** A rule with an open page was given a `by` just as its leader lost the majority. Before anyone could page, the operator asked for the old rule again. The next leader resolved the page under the rule with `by`,
which was still in force. The checker said that the page was resolved during its incident.

**The cause.** [An alert that a new `by` cannot have resolves](../../docs/reference/editing.md), like that of a removed rule. The checker judges a page by the last rule that was asked for.
It knew that a removed rule's resolution may come after the rule has been asked for again, but did not know that of a `by`.

**The fix.** It treats the two alike, if the other `by` was in force at the alert's last change or has been since. The product is unchanged.

**The tests.** The plan `checker-new-by-resolves-after-it-is-undone` passes. `a_page_resolves_for_a_new_by_only_if_its_rule_has_had_one` still fails the same resolution in a run whose edit leaves `by` alone.
