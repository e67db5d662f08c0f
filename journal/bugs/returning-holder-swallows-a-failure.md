# A holder that returns well swallows a failure elsewhere

**Fixed.** The simulator found it, with seed 6100000178 of `--never-whole`.

**How it showed.** The last holder came back well just as two other sites failed. The old incident resumed, and nobody was paged.

**Cause.** A missing bystander's last sums kept the crossing from opening an incident, and a held one with no holder left resumed on any value that did not.

**Fix.** It stays held while only an absence takes the data at hand across.

**Test.** `a_holder_that_returns_well_swallows_no_failure_that_a_bystander_makes_uncertain`.

**Cost.** None is known.
