# One namespace's field named `time` stopped the dating of every namespace's records

**Fixed.**

**Found by** a tester.

**How it showed.** A team declared a number at that path. Backlogs of an hour ago then counted as new, and paged another team.

**Cause.** Records are the same for all namespaces, and such a number may be a duration. But the edit did not say so, and a namespace's token could make it.

**Fix.** It counts as a setting of the fleet. The difference shows it, and it takes the admin token.

**Test.** `a_field_that_stops_the_dating_of_every_namespaces_records_is_beyond_one`.
