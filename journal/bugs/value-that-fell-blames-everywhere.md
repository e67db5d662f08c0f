# A page said `everywhere` if its value had been further across before it fired

**Fixed**, in that the page no longer says so. It does not name the site either.

Found by a tester who tried to break the fix for [successes that were counted as failures](page-counts-successes-as-failures.md), on real processes.

**How it showed.** `(sum(status >= 500) + 1) / (count() + 2)`, with `above = 0.02` and `for = "3s"`, said `everywhere` when one site had every error. It did so only if records came before the first `for` was over.

**The cause.** The leader measures what each site has moved from an earlier cut: its first, or the one at which the alert last started or stopped firing. It names only the sites that moved the value the way that it went.
Here the first cut had no records, so its value was 0.5 and the alert was pending. The value then fell to 0.027, and the site with the errors, which had pushed it up, was not named. The pager took a list without a culprit to mean that no site stood out.
Any rule can do this if its value is across at a leader's first cut, and no worse when it fires.

**The fix.** If the value is no further across than at the earlier cut, and none of the named sites is clearly worse, the page has no `blame`. A site that is named and clearly worse is blamed as before.

**What it cost.** In those cases a failure that really is everywhere is no longer called so. To name the site, the leader would have to measure from another cut, which is a change to the kernel.

**The test.** `a_page_does_not_say_everywhere_if_its_value_was_further_across_at_the_earlier_cut` fails without the fix.
