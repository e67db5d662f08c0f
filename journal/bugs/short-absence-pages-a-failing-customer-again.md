# A short absence pages a failing customer again

**Fixed.** The outside review of ff81bee6 found it, with the script `short_absence_pages_a_failing_customer_again`.

**How it showed.** A third of the sites paused for 8 s, and 2 to 4% of the failing customers got a second page.

**Cause.** Holders with three quarters of the blame made any relapse a new failure. That blame dated from a key's first few records.

**Fix.** That share is gone: a relapse within a lease is always the same incident.

**Test.** `a_relapse_within_a_lease_is_the_same_incident`.

**Cost.** A failure elsewhere within that lease gets no page of its own, as the guarantees already said.
