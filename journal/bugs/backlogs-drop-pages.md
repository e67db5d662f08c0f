# A backlog beyond its bounds drops pages

**Fixed** by [the pager's cells](../pager-cells.md). No change is dropped before the pager has read it, and beyond the bound one summary stands for a rule's finished incidents. A page for each would need unbounded room. The test is `beyond_the_bound_a_summary_stands_for_the_finished_incidents_that_were_never_sent`.

The rest of this page describes the bug as it stood at `b222729a`.

Known as "Backlogs drop pages". Found by the outside review of ff81bee6, by reading.

**How it shows.** When over 50,000 of a rule's pages wait for a webhook, its oldest incidents that are over and were never sent are dropped. Beyond two million changes that the pager has not read, the same goes for the history. The receiver still ends up holding exactly what fires.

**Cause.** Waiting pages are kept in the store, which has a fixed size, and neither an outage nor the number of keys has a bound.

**What was weighed.** No code was changed. Without the bound, one dead webhook and one flood fill etcd, and then no rule has a status. Refusing new incidents instead loses pages that still matter. So some bound must stay. Keeping a finished incident as one short record, in place of two pages, would only move it.

**Test.** `every_incident_is_paged_however_long_its_webhook_was_away` is expected to fail.
