# A required field that is steadily too large leaves its rule SAFE

**Fixed.** Found by a tester of the connectors, with the script `too_large_numbers_leave_a_rule_safe`.

**How it showed.** `stddev(latency_ms)` with nine decimals takes numbers up to about 1,555. Latencies of 200 and 1,400 paged. At 2,000 and 9,000 the rule was SAFE, and the page resolved.

**Cause.** Such a number stays in the batch for the other rules, so the watch for lacking fields saw it as present.

**Fix.** That watch goes by what each rule can read. It keeps a history for each field and bound, and the rules that can read the number stay as they are.

**Test.** `a_field_that_is_steadily_too_large_is_lacking_only_for_the_rules_that_cannot_read_it`.

**Cost.** One pass over the column for each bound, and the rule's `where` again for a batch that has such a number. A checkpoint lists the further histories behind the old ones.

**What failed.** At first every record counted, so large numbers outside a rule's `where` blinded it. A tester of the fixes showed that with `large_numbers_outside_where_blind_a_rule`.
Now only those count that pass the rule's `where`: `a_large_number_matters_only_in_the_records_that_its_rule_counts`.
The next attempt tested them with the largest number that fits. So `bytes < 5000000` still blinded the rule, and `bytes > 5000000` left it SAFE. The test now goes by the true number: `a_where_goes_by_the_true_size_of_a_number_that_is_too_large`.
