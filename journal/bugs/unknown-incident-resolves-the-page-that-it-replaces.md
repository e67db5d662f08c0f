# An unknown incident resolves the page that it replaces, and pages nobody

**Fixed.** Found by the outside review of ff81bee6, in the simulator's seed 5509101885.

**How it showed.** After the store went backward, a page resolved while its failure went on, and no other was open.

**Cause.** An incident that may have ended long ago is not announced. But it still took the place of its group's open page, which was resolved.

**Fix.** A replaced page resolves only when its successor is announced, or is over.

**Test.** `a_page_stays_open_until_the_incident_that_replaces_it_is_announced_or_over`.

**Cost.** The earlier page stays open for as long as its successor is unknown.
