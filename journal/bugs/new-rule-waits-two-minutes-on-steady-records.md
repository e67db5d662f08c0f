# A new rule waits two minutes on steady records

**Fixed** by [the nine rules](../nine-rules.md). A new rule has a ticket in place of a page for `unseen_for`, and no estimate of chance. The rest of this file is from before that.

A tester of the core's fixes found it, with the script `new_rule_waits_two_minutes_on_steady_records`. It came with 525ecaec.

**How it showed.** A new rule for a mean above 85, on a new field, did not page although 14 records a second all said 92.

**Cause.** Chance was put at four times the limit, over the root of the records. That is far too much for a value that is no share.

**Fix.** For such a value it is a quarter of that.

**Test.** `a_new_rule_on_a_new_field_pages_for_a_steady_mean_that_is_just_across`.

**Cost.** That page still takes about 150 records. A mean with a long tail may page by chance.

**What is left.** The sums of a mean have no variance, so one very large record among the first few looks like a failure. No fix was tried. `a_new_rule_on_a_new_field_does_not_page_for_one_record_of_a_long_tail` was expected to fail.
