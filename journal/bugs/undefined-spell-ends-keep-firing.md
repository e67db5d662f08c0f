# A lull counted toward `keep_firing_for`

**Fixed.**

Found by the outside review of `010f926`.

**How it showed.** After a time with too few records, the first value that was back resolved the page at once, and the same incident paged again (`undefined_spell_ends_keep_firing`).

**The cause.** A tick with no value was observed as not across, which started the wait to recover and kept it going.

**The fix.** For a rule without groups, such a tick ends either wait. The checker no longer counts it toward a recovery either.

**The test.** The story `a_lull_does_not_count_toward_keep_firing_for`, which fails without the fix.

**What it cost.** Nothing.
