# An imported least count kept a page open

**Fixed.** Found by a tester of the connectors. Its script is `imported_least_count_keeps_a_page_open`.

**How it showed.** Without `by`, the rule was UNCERTAIN under that count.

**The cause.** `min_records` means SAFE only for a group.

**The fix.** Without `by` the count stays in the value, and its quotients are defined at zero. A quantile cannot be combined, so **for a quantile without `by` this is still open**.

**The cost.** Under the count, the value that is shown is negative and means nothing.

**The test** is `a_rule_is_safe_under_its_least_count`.

`a_quantile_is_safe_under_its_least_count` is expected to fail, and shows that a quantile is still UNCERTAIN.
