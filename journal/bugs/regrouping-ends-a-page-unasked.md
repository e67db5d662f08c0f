# Grouping a firing rule by a label that no site has was not refused

**Fixed.**

**Found by** the simulator, with `--clocks --seed 23009024`.

**How it showed.** The rule was left with no site, and no change ended its page.

**Cause.** The check for an edit that leaves an incident with no site passed over rules whose `by` had changed. And the pager compared its pages with the store as it saw the edit, which is before the old incident's state is removed.

**Fix.** It covers them, so such an edit needs `--end-incidents`. The pager looks again at the rule's next change of its own.

**Test.** `grouping_a_rule_that_fires_by_a_label_that_no_site_has_is_refused`, and the plan `page-outlasts-a-by-that-no-site-has`.
