# No event ends an incident that is displaced

**Fixed.** Found by the outside review of ff81bee6. It is among the items of "What is shown is true" that have no script.

**How it showed.** The stream had no ending for an incident that is replaced, or whose rule gains a `by` or is removed. `/v1/incidents` did list it as ended.

**Cause.** The store notices the end as it composes a record, after the epochs have been given out. A change carries one incident, and a removed rule had no further change.

**Fix.** The change of the same alert in that record tells of the end: as its `incident` if it has none, and otherwise as `replaced_incident`. The store holds nothing new for that, so older histories show it too.
Each incident of a removed rule ends in one more change, which is UNCERTAIN with `rule_removed`. It needs no cut, clients of ff81bee6 can read it, and it is never in force.

**What failed.** At first that change could end an incident that had never opened: the changes that a rule makes while its removal is being stored are dropped. The simulator's invariants showed that within 1,000 seeds. Such an ending is now dropped too, and a waiting change that ends an incident is kept.

**Tests.** `a_change_ends_the_incident_of_a_rule_that_gains_a_by`, `the_event_that_opens_an_incident_ends_the_one_that_it_replaces`, `an_event_ends_the_incident_of_a_rule_that_is_removed` and the plan `rule-is-removed-as-its-incidents-open`.

**Cost.** One lookup for each event of a record that displaces an incident, and one change for each open incident of a removed rule.
