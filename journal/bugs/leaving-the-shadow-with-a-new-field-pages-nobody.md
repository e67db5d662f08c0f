# A rule that left the shadow and read a new field paged nobody for ten minutes

**Fixed.**

**Found by** the outside review of a8ed07c0.

**How it showed.** Two customers were FIRING with no page, although the command had said that they would page at once.

**Cause.** The earlier version went on deciding with all of its settings, `shadow` among them.

**Fix.** It takes the settings that need no past from the new version at once: `shadow` in both directions, labels, annotations, `uncertain_for`, `unseen_for` and `resolve_on_partial`. A shadow whose limits change in the same edit does not go on at all, or it would page by limits that the operator has just rejected.

**Test.** `an_edit_that_reads_a_new_field_takes_a_rule_out_of_the_shadow_or_into_it_at_once`.
