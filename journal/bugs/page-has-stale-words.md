# A page names a site that is back, and a resolution speaks of a wait

**Fixed.** Found by the outside review of ff81bee6.

**How it showed.** A page's `missing_sites` named a site that had returned. A forgotten key's resolution said "not yet for long enough", in a rule with no `for`.

**Cause.** A page kept the missing sites of its last finding that was across. And any value beyond the limit that did not fire was taken for a wait.

**Fix.** The missing sites follow each change of the alert. A resolution at such a value says that the key is no longer watched.

**Test.** `a_page_that_is_not_across_names_the_sites_that_are_missing_now` and `the_resolution_of_a_forgotten_key_speaks_of_no_wait`.

**Cost.** None.

Each was seen once, and the causes are from reading. A group had no change when one of several missing sites returned, and so went on naming that site.
Dropping the name in the pager alone would be untrue, since the page's value is still that of a cut without the site. So the review of open incidents restates those that were told on a cut from before a site's return.
It restates at most 256 in a round, so a return is no storm of commits. The test is `a_groups_page_stops_naming_one_of_two_missing_sites_once_that_is_back`.
