# Hovering beside a missing culprit pages again and again

**Fixed.** A tester of the core found it, with the script `hovering_beside_a_missing_culprit_pages_again_and_again`.

**How it showed.** While the site at fault was paused, the others hovered about the limit, and one failure paged six times in 40 s.

**Cause.** Any crossing was a new failure if the holders had three quarters of the blame, and each new incident inherited that blame.

**Fix.** A site that had left before an incident opened is not its sole cause. And a value that crosses by under a tenth of the limit, within a lease of coming back, pages only once it grows or has lasted a lease. The incident stays held meanwhile, so that page is put off and not swallowed.

**What failed.** See [a short absence that pages again](short-absence-pages-a-failing-customer-again.md).

**Test.** `a_value_that_hovers_beside_a_missing_culprit_pages_only_once_it_stays_across` and `a_failure_that_grows_beside_a_missing_culprit_pages_at_once`.

**Cost.** Such a slight failure elsewhere pages up to a lease later. A held incident takes about ten more bytes in the store, so that `a_takeover_does_not_forget_that_a_value_hovers_beside_a_missing_culprit`.
