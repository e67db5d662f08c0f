# No event ends an incident that is displaced

**Open.** Found by the outside review of ff81bee6. It is among the items of "What is shown is true" that have no script.

**How it showed.** The stream has no ending for an incident that is replaced, or whose rule gains a `by` or is removed. `/v1/incidents` does list it as ended.

**Cause.** The store notices the end as it composes a record (`displaced` in `crates/store/src/compose.rs`), after the epochs have been given out. A change carries one incident.

**What a fix needs.** The leader must publish a change of its own for the end. That needs a status, and no cut supports SAFE for a rule that is gone or has gained groups, so it needs a new
kind of change in the store, the stream and the pager. This is from reading: no patch was tried.

**Test.** `a_change_ends_the_incident_of_a_rule_that_gains_a_by` is expected to fail.
