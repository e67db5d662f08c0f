# A page names a site that is back, and a resolution speaks of a wait

**Partly fixed.** Found by the outside review of ff81bee6.

**How it showed.** A page's `missing_sites` named a site that had returned. A forgotten key's resolution said "not yet for long enough", in a rule with no `for`.

**Cause.** A page kept the missing sites of its last finding that was across. And any value beyond the limit that did not fire was taken for a wait.

**Fix.** The missing sites follow each change of the alert. A resolution at such a value says that the key is no longer watched.

**Test.** `a_page_that_is_not_across_names_the_sites_that_are_missing_now` and `the_resolution_of_a_forgotten_key_speaks_of_no_wait`.

**Cost.** None.

Each was seen once, and the causes are from reading. A group that has no change when one of several missing sites returns still names that site until its next change.
Two fixes were weighed, and neither was built. Restating every open group whenever a site returns would be a storm of commits at each return. And dropping the name in the pager alone would be untrue, since the page's value is still that of a cut without the site. `a_groups_page_stops_naming_one_of_two_missing_sites_once_that_is_back` is expected to fail.
