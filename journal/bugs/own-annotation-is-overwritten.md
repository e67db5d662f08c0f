# Alertmanager did not get a rule's own annotation named `dashboard`

**Fixed.**

Found by a tester of the clients and connectors, on real processes.

**How it showed.** A rule had an annotation `dashboard` with a link of the operator's. Alertmanager got safezone's link under that name, with no warning, while a webhook got the rule's. So it was for `value`, `status` and our other names, but for `summary`.

**The cause.** Our annotations were added after the rule's.

**The fix.** The rule's own are added last. The leader reads no annotation back, and the link to safezone's dashboard is still the alert's `generatorURL`.

**What it cost.** A rule that uses one of our names no longer has our annotation of that name.

**The test.** `a_rules_own_annotation_is_not_replaced_by_a_fact_of_the_same_name`.
