# With a whole region missing, the evidence was 57 years old

**Fixed.**

Found by the outside review of `010f926`.

**How it showed.** It was seen once, and had no script. A rule by key and region had `checked_through_tick` 0 while no site of one region was present.

**Cause.** The leader took the least tick that the present sites of each region had confirmed, and 0 for a region that had none.

**Fix.** Such a region's sites are left out, as any missing site is.

**Test.** `readers::a_region_that_is_wholly_missing_does_not_age_the_evidence_of_the_rest`.

**Cost.** None.
