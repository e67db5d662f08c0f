# A silent key is forgotten before its wait ends

**Fixed.** The outside review of ff81bee6 found it, with the script `silent_key_is_forgotten_before_its_wait_ends`.

**How it showed.** With `for` as long as `forget_after`, silence never paged.

**Cause.** Nothing compared the two.

**Fix.** If a key would be forgotten before its page is due, `forget_after` counts from then.

**Test.** `a_silent_key_is_remembered_until_its_page_is_due`.

**Cost.** Such a rule keeps keys for longer. An upgrade may therefore [page a forgotten key once more](upgrade-changes-forget-after-and-pages-a-forgotten-key.md).
