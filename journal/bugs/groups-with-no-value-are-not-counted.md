# Groups that have no value were counted nowhere

**Fixed.**

Found by a reviewer who tried to break the fix for [a customer that never had a value](group-that-never-had-a-value-is-safe.md).

**How it showed.** A customer with errors and no successes is [UNCERTAIN with `out_of_domain`](group-that-never-had-a-value-is-safe.md). Its rule says so only if it has no other reason and no group fires.
Otherwise the metrics and Grafana had no trace of it. The dashboard's row said "none firing", and could look calm while a site of another region was missing.

**Cause.** The counts of a rule's groups had no such kind, so each reader went by the rule's reason.

**Fix.** The API counts them in `groups.out_of_domain`, and Prometheus gets `safezone_rule_groups_out_of_domain`. Grafana's panel of groups, the dashboard and `safezone status` show that count.
It is no `state` of `safezone_rule_groups`, because dashboards that were imported earlier take every state but `pending` for firing.

**Test.** `blind::a_group_that_has_no_value_is_counted_and_named_although_another_fires`.

**Cost.** One more series for each grouped rule.
