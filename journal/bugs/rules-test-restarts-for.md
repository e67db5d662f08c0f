# `rules test` took a lull for a recovery

**Fixed.** Its reproduction is `rules_test_restarts_for`.

Found by the outside review of `010f926`.

**How it showed.** A rule fired, had too few records for a while, and was then across again. A fleet is FIRING at once. `rules test` began `for` anew.

**Cause.** `History::state_at` took a tick with no value as back.

**Fix.** As in the kernel, such a tick ends a wait and changes nothing else. A group with too few records is still not across.

**Test.** `cases::tests::a_lull_is_no_recovery_and_counts_toward_none`.

**Cost.** A case that relied on the old answer now fails.
