# A rule that left the shadow and read a new field paged nobody for ten minutes

**Fixed.**

**Found by** the outside review of a8ed07c0.

**How it showed.** Two customers were FIRING with no page, although the command had said that they would page at once.

**Cause.** The earlier version went on deciding with all of its settings, `shadow` among them.

**Fix.** A version that has only been a shadow does not go on once its rule may page. Any other takes the settings that need no past from the new version at once: `shadow`, labels, annotations, `uncertain_for`, `unseen_for` and `resolve_on_partial`.
The first fix let a shadow go on and page if its limits were unchanged. A tester showed that it then paged for the very noise that a new `where` left out.

**Test.** `an_edit_that_reads_a_new_field_takes_a_rule_out_of_the_shadow_or_into_it_at_once`.
