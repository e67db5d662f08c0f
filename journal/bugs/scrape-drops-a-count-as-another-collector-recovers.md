# `scrape` silently dropped a first count as another collector recovered

**Fixed.** A metric that appears counts from 0, and no series speaks of health unless `--up` names it. [The connectors](../connectors.md) has the design. What follows is from before that.

Found by a tester of the connectors, as the case `unrelated` of `leads`.

**How it showed.** A counter first appeared at 50 in the reading in which an unrelated failure ended. The rule stayed SAFE.

**Cause.** It was taken for a past that the failure had hidden.

**Fix.** Any count that is left out after the first page is a gap, so the rule is UNCERTAIN for a lease, and then SAFE. The script therefore still fails. It still does not page, since [nothing tells the two apart](scrape-drops-a-metrics-first-burst.md).

**Test.** `a_count_that_is_left_out_as_a_failure_ends_is_a_gap`.

**Cost.** A lease of doubt.
