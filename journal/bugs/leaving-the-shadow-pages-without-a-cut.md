# A rule that left the shadow paged before it had been judged

**Fixed.**

**Found by** the outside review of a8ed07c0.

**How it showed.** If the same edit raised the limit, every customer that only the old limit had caught was paged. In any case the pages named no cut and no value, and thirty of them made no storm.

**Cause.** The edit itself cleared the mark of each open incident, so the pager opened its page on the UNCERTAIN that an edit begins with. A storm was given only as an incident opened.

**Fix.** An incident leaves the shadow on its first cut under the new rule on which it has not recovered, and gets its storm then. It keeps its id.

**Test.** `a_shadow_that_only_the_old_limit_caught_never_pages_and_one_beyond_the_new_limit_does` and `incidents_that_leave_the_shadow_together_name_their_cuts_and_stay_in_one_storm`.

**Cost.** The page comes a cut later. An incident that is only waiting out `keep_firing_for`, or is held for a missing site, pages if it is seen to fail again, since no cut could be named for it before that.
