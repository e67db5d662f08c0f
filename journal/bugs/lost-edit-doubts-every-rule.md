# After the store lost one edit, no rule fired until an administrator acted

**Fixed.** It came with the fix for [the empty store](new-store-wipes-rules.md).

Found by the outside check in `checks/`.

**How it showed.** The outside check added a rule, wiped the store, and did not mend it. From then on no rule fired or paged, although the others were unchanged and every site was in reach.

**The cause.** A site that had followed the lost edit was sent no rules, and so could give no sums. Once it gave them, the leader could still call no finding whole: an edition had one digest for the
rules and the fleet, so nothing said that no site or label had been lost with the rule.

**The fix.** Such a site follows the store's plan, but goes on sealing ticks with its own rules. It answers for each rule that both define alike, and for no other, so an old limit pages nobody.
An edition now names the members, and their labels, apart from the rules. A rule whose sites are known to be the same has whole findings, and fires as it always does. Where it would be SAFE it is
UNCERTAIN with `store_behind`, so no page resolves. Its ticket stays open while it fires. A rule whose sites may differ pages as a partial finding, as does one that leaves out a site whose maintenance the lost edit may have ended.

**The tests.** `a_rule_that_no_lost_edit_touched_fires_before_the_store_is_mended` and `a_group_fires_after_its_wait_and_through_a_failover_while_the_store_is_behind`.
`a_rule_whose_sites_a_lost_edit_may_have_changed_pages_only_as_a_partial_finding` and `a_rule_that_no_lost_edit_touched_still_pages_and_one_that_was_redefined_does_not` show what must not fire.

**The cost.** Two more numbers in each edition: a few bits in each report and order of wire version 6, and 10 bytes for each edition in the store. Sites that have no edition still give no sums.

**Review.** This is from reading. A site's edition is taken before its sums, and a rule that it defines otherwise gives no finding, so an old limit cannot fire. An edition whose members are unknown counts as having other members.
A site that makes up an edition can keep its own rules from being SAFE, as its silence would, and cannot make one fire. The two changed tests on real processes ask for more than before: FIRING with its exact value,
`store_behind` on the calm rule, SAFE after the mend, and the audit of a whole finding. The audit of a partial one, which first showed that bug, goes by the same file of hashes.
