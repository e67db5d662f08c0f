# `store confirm` ended an old page before the new one had opened

**Fixed.**

**Found by** a tester of the fix for [a lost table](lost-table-makes-a-healthy-customer-firing.md).

**How it showed.** After a restore that had lost an edit of a table, a webhook was told to close every old page half a second before a failing customer got its new one.

**Cause.** The confirmation ended the review at once. A page that the lost edit had barred needs a cut from after that, which the earlier fix made the usual case.

**Fix.** If the store was behind, the review ends once every rule has been judged again, or 3 s after the confirmation.

**Test.** `a_confirmation_lets_old_pages_end_only_after_a_key_that_still_fails_has_its_new_one`.

**Cost.** If the leader is lost within those 3 s while some site is away, the command must be repeated.
