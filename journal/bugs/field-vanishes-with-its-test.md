# A rule stayed SAFE when its field vanished with the one that requires it

**Fixed.** Found by a tester of the connectors, with the case `required`. ff81bee6 has it too.

**How it showed.** `code` had `required = "status >= 500"`, and a shipper moved both fields. A rule on `code` stayed SAFE, with no ticket.

**The cause.** A record with no `status` requires no `code`, and the rule did not read `status`.

**The fix.** A rule also has the gaps of the required fields that such tests read, through any number of tests.

**The test** is `a_rule_is_not_safe_when_its_field_vanishes_with_the_one_that_requires_it`.

**The cost.** If only `status` vanishes, the rule is UNCERTAIN although it could see.
