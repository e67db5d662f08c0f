# Mending a renamed field resolves the page

**Fixed.** The time without the field is a [gap](../gaps.md) for every rule that reads it, whoever mends it, and is saved with the panes. The tests are `the_time_without_a_field_stays_a_gap_however_it_is_mended`,
and `a_page_stays_open_while_the_failing_site_lacks_a_field_that_the_other_has` on real processes.

What follows was written while it was open.

Found by a tester of the core, on real processes. `010f926` does not notice the rename at all, so the case does not get this far there.

**How it showed.** A shipper renamed `status` to `code` during an incident, and the rule was rightly UNCERTAIN with `no_keys`. The operator edited the field's `path`, as the runbook says.
Within a second the rule was SAFE at 6 errors a second and its page resolved, although there were 115 a second throughout.

**Cause.** The records between the rename and the edit were logged without the field. The first record after the edit had it again, which ended the blindness, while most of the window was still that hole.

**Fix.** When an edit changes the `path` of a field that has gone, the site notes `lacks_field` through the last tick that lacked it (`Window::note_new_paths`), for the rules that read that field.
It is then as if the field had been declared anew: the page stays open, and the rule still pages.

Two testers who tried to break that found more cases.

- `lacks_field` kept a total with `below` from paging, so a real outage was a window late. So it did for a surge against an earlier window. The hole is now noted only for rules that page all the same:
  statistics of each record, and totals over one window that more records push above their limit. The others are judged at once, as before the fix.
- If the edit came first and the rename later, the hole was between the two. A site now remembers a new `path`, and notes the hole when the field comes back.
- With a short `--audit-retention`, a restart forgot the hole. It now calls for a checkpoint.

**Cost.** Those rules are UNCERTAIN for up to a window after the edit. A long hole can page for a total with `below`, as it did before. The checkpoint's format is the same, but an earlier release that reads it within that window says `lacks_field` for every rule.

**What it leaves.** The second tester showed that `100 - rate(status >= 500)` with `below` is SAFE again after the edit, and that its page resolves. The first fix had mended that, and lost it when it was narrowed.
A `path` that still waits for its rename is kept in memory alone, since the checkpoint's format has no room for it. A site that restarts from a checkpoint meanwhile has the old bug.
If the shipper is mended instead of the file, the field comes back and the rule is judged at once on the records that have it, as [the reference](../../docs/reference/rules.md#required-fields) says.
A rename that [no site can notice](dropped-field-looks-like-ended-errors.md) is not noticed at the edit either.

**Tests.** `a_new_path_for_a_field_that_has_gone_leaves_its_rules_incomplete_for_a_window` fails without the fix. `a_new_path_for_a_field_that_still_comes_keeps_its_history` is its control.
The three later cases have `a_new_path_keeps_no_rule_from_paging`, `a_new_path_that_comes_before_its_rename_leaves_its_rules_incomplete_too` and `the_hole_before_a_new_path_needs_a_checkpoint_for_as_long_as_it_is_in_a_window`.
`a_new_path_that_comes_before_its_rename_is_remembered_through_a_restart` and `a_new_path_leaves_a_budget_that_is_used_up_incomplete` are expected to fail.
