# An imported least count kept a page open

**Fixed.** Found by a tester of the connectors. Its script is `imported_least_count_keeps_a_page_open`.

**How it showed.** Without `by`, the rule was UNCERTAIN under that count.

**The cause.** `min_records` means SAFE only for a group.

**The fix.** Without `by` the count stays in the value, and its quotients are defined at zero. A quantile cannot be combined, so it becomes the share of the observations beyond its limit, which has the same verdict.

**What was weighed.** A setting that makes a rule SAFE under `min_records` would keep the quantile's value. It needs a new case in the kernel and in the checker.

**The cost.** Under the count, the value that is shown is negative and means nothing. Such a quantile's annotations that show `$value` are left out, and listed.

**The tests** are `a_rule_is_safe_under_its_least_count` and `a_quantile_is_safe_under_its_least_count`.
