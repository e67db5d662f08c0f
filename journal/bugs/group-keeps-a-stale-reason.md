# A region said that another site was filling, for a whole window

**Fixed.** It came with [the fix that withholds totals](new-field-pages-everyone.md), so `010f926` does not have it.

Found by a tester of the core, on real processes.

**How it showed.** An edit made a `count()` with `below`, by `site.name`, read a new field. The group of site-1 then gave the reason "site-0 is still filling" for the whole window, even while site-1 was down. UNCERTAIN was right.

**Cause.** An edit makes each group UNCERTAIN with `filling`, and that status stands until the group has a finding. A withheld total has none. The leader's view could not correct it, since that has only the rule's reason, which may be about another region.

**Fix.** A group of site labels whose total is withheld publishes its reason whenever that changes. It does so only if its status is already UNCERTAIN with no finding, so no finding is dropped or made. Keys and ungrouped rules take their reason from the view, and are as before.

**Cost.** One more change for each such group after an edit, and one whenever its reason changes.

**Not traced.** In random runs, the tester also saw a key that had been given up keep the text "sites are missing" for 17 s after they were back. There is no case that repeats it.

**Test.** `a_group_whose_total_is_withheld_gives_the_reason_that_holds_now` fails without the fix. It also shows that the group fires once its window is whole.
