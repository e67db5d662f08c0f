# An upgrade from 1a9b12ab restarts the wait of a rule with an `or`

**Fixed.** Found by the outside review of ff81bee6, with the script `upgrade_restarts_the_wait_of_a_rule_with_or`.

**How it shows.** Three rules with `for = "60s"` have been across for 45 s when the fleet is upgraded. The one with an `or` and the ratio of two totals begin their waits again, and a page is 31 s late.

**Cause.** Such rules have had other keys for their sums since that release, and `former_wait_fingerprints` in `crates/rules/src/file/rules.rs` is made from the new ones. So the stored wait is taken for that of an edited rule.

**Fix.** A rule with a wait is also compiled as that release did, which the migration of its checkpoints could do already. A wait that is stored under that fingerprint goes on.

**Test.** `a_rule_knows_the_waits_that_were_stored_under_the_former_names_of_its_sums` and `a_wait_survives_the_upgrade_that_renamed_the_sums_of_a_rule_with_an_or`.

**Cost.** Each such rule is compiled once more.
