# After the store loses one edit, no rule is SAFE or FIRING until an administrator acts

**Open.** It came with the fix for [the empty store](bug-new-store-wipes-rules.md), which is kept because the old bug destroyed data.

**How it showed.** The outside check added a rule, wiped the store, and did not mend it. From then on no rule fired or paged, although the others were unchanged and every site was in reach.

**The cause.** A site that had followed the lost edit was sent no rules, and so could give no sums.

**What is mended.** Such a site now follows the store's plan, but goes on sealing ticks with its own rules. It answers for each rule that both define alike, so a crossing pages in time, as a partial finding.
It answers for no other, so an old limit pages nobody. `a_rule_that_no_lost_edit_touched_still_pages_and_one_that_was_redefined_does_not` shows both. Sites that have no edition still give no sums.

**What is left.** The status is UNCERTAIN with `store_behind`, where FIRING or SAFE is owed. An edition has one digest for the rules and the fleet, so the leader cannot tell that no site or label was lost
with the rule. Reports would have to name the two apart. `a_rule_that_no_lost_edit_touched_fires_before_the_store_is_mended` is expected to fail.
