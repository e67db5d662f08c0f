# No event ends an incident that is displaced

**Fixed,** but for a rule that is removed. Found by the outside review of ff81bee6. It is among the items of "What is shown is true" that have no script.

**How it showed.** The stream had no ending for an incident that is replaced, or whose rule gains a `by` or is removed. `/v1/incidents` did list it as ended.

**Cause.** The store notices the end as it composes a record, after the epochs have been given out. A change carries one incident.

**Fix.** The change of the same alert in that record tells of the end: as its `incident` if it has none, and otherwise as `replaced_incident`. The store holds nothing new, so older histories show it too.

**Tests.** `a_change_ends_the_incident_of_a_rule_that_gains_a_by` and `the_event_that_opens_an_incident_ends_the_one_that_it_replaces`.

**Cost.** One lookup for each event of a record that displaces an incident.

**What is left.** A removed rule has no further change, as the reference says. Every event is a status, and no cut supports one for a rule that is gone. An event of another kind would break the clients of ff81bee6, and was not tried. `an_event_ends_the_incident_of_a_rule_that_is_removed` is expected to fail.
