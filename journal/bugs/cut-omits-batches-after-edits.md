# After three edits, a keyed rule's cut left out batches that its value counted

**Fixed.** Each keyed pane [has its first batch](../gaps.md), so the sums and the batches come from the same panes. `a_partial_finding_names_all_its_batches_while_its_panes_are_too_long` requires exactly those batches.

What follows was written while it was open.

Found by a tester of the core, in a random run of edits on real processes. The same case does not show it on `010f926`.

**How it showed.** One edit declared a field, the next used it and shortened the window from an hour to 20 s, and a third changed a comment. The first whole FIRING had the value 100 over a cut of 80 records, and `audit` said that the logs contradict it.

**The cause.** A keyed rule's sums come from its table, and the batches that its cut names come from its panes. While the log lacked the field, those were the hour's panes of 10 s, which leave a short window early.
Each edit notes, for each table, that it holds no batch before the panes' first. The third edit so noted a batch that was too late, and the note outlasted the long panes.

**The fix.** An edit makes no such note while the panes have lost records that may still be in the window. It already made none where they had never had them.

**The test.** `a_keyed_rule_names_all_its_batches_after_an_edit_while_its_panes_are_too_long`, which fails without the fix.

**What it cost.** Nothing that was measured.

**What is still open.** While the long panes are in use, the rule is UNCERTAIN with `short_log`, and its partial finding's cut can begin up to one long pane late. The value is right.
To mend that, a keyed rule must take its batches from whatever filled its table, and today the panes and the table choose their sources apart. No code was tried for that: it changes how every edit is handed over, and there was no time to test it.
`a_partial_finding_names_all_its_batches_while_its_panes_are_too_long` shows it, and is expected to fail.
