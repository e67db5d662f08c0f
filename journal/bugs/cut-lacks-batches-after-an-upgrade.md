# A keyed rule's cut lacks batches after an upgrade and three edits

**Fixed.** It was in no release.

Found by the randomised test of offsets and steps.

**How it showed.** The randomised test of offsets and steps was run with a checkpoint of the release before. In one of 1,300 runs a keyed rule had exact sums and no caveat, but the batches that it named began after some that it had counted. An audit of such a cut would not match.

**Cause.** At an edit, a table notes the first batch of its rule's window, which it learns from the panes. After an upgrade the [finer steps](finer-steps-are-in-doubt.md) begin empty, so the panes of an edited rule can lack batches that its table has.

**Fix.** If the panes lack part of the window, the table keeps the first batch that it had.

**Test.** `a_keyed_rule_names_all_its_batches_after_an_upgrade_and_three_edits`.

**Attacked**, by reading. The fix only keeps a table's first batch from moving on, and a cut still names no batch before its panes' first. Nothing was found.
