# The cut of a window with an offset names batches that did not count

**Fixed.** Found by a tester of the core, with the script `cut_of_an_offset_window_names_batches_that_did_not_count`.

**How it shows.** `mean(x)[10s] offset 10s` is FIRING at 900, and its cut names batches whose mean is 8.91. Statuses and values are right, and `audit` passes. It takes a rule whose windows all have an offset.

**Cause.** A span ended at the newest batch, whatever the least offset was. The site's answer to an audit made the same mistake.

**Fix.** Both end at the last batch that has entered any of the rule's windows.

**Test.** `a_window_with_an_offset_names_only_the_batches_that_counted`, for a plain rule and a keyed one.

**Cost.** `audit` calls such a rule's cut from before the upgrade a mismatch, which it is.
