# No alert could be audited after a category had gained a value

**Fixed.** Found by a tester of a8ed07c0.

**How it showed.** A rule had `where = "origin == 'east'"`, and `origin` gained the value `img`. The rule kept its sums and fired, but `audit` exited with 3 for a window, saying that the log lacked the field.

**Cause.** The log's `other` may have been `img`, so reading the log made it unknown, whether or not the rule could tell the two apart.

**Fix.** When the log is summed, an old `other` stays `other` unless a rule groups by the field, counts its values, or tests for `other` or a new value. A new rule that is filled from the log gains the same.

**Test.** `the_log_lacks_a_category_that_gained_a_value_only_for_a_rule_that_tells_that_from_other`.
