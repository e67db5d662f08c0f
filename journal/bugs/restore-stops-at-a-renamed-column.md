# `store restore` stopped halfway at a renamed column

**Fixed.** Found by a tester of the operator's tools, with the scene `renamed`.

**How it showed.** On a sound store, it changed the fleet and then failed with "the rule t reads the column `b`".

**The cause.** Tables and rules are checked against each other, and neither the saved table suited the running rule nor the saved rule the running table.

**The fix.** Every table is tried before anything changes. One that is refused goes in first with the running table's other columns, and again without them after the rules.
If even that is refused, as for a renamed key, nothing is changed, and the error says to remove the rule. A later error says that only a part was restored.

**The test** is `a_saved_folder_is_restored_over_a_renamed_column_or_changes_nothing`.

**The cost.** Each table is uploaded at least twice.
