# Mending a renamed field resolves the page

**Fixed.**

Found by a tester of the core, on real processes. `010f926` does not notice the rename at all, so the case does not get this far there.

**How it showed.** A shipper renamed `status` to `code` during an incident, and the rule was rightly UNCERTAIN with `no_keys`. The operator edited the field's `path`, as the runbook says.
Within a second the rule was SAFE at 6 errors a second and its page resolved, although there were 115 a second throughout.

**Cause.** The records between the rename and the edit were logged without the field. The first record after the edit had it again, which ended the blindness, while most of the window was still that hole.

**Fix.** When an edit changes the `path` of a field that has gone, the site notes `lacks_field` through the last tick that lacked it (`Window::note_new_paths`), for the rules that read that field.
It is then as if the field had been declared anew: the page stays open, and a mean, or a total with `above`, still pages. A new `path` for a field that has not gone changes nothing.

**Cost.** Those rules are UNCERTAIN for up to a window after the edit, and a total with `below` does not page meanwhile. The checkpoint's format is the same, but an earlier release that reads it within that window says `lacks_field` for every rule.

**What it leaves.** If the shipper is mended instead of the file, the field comes back and the rule is judged at once on the records that have it, as [the reference](../docs/reference/rules.md#a-field-that-has-gone) says.
A rename that [no site can notice](bug-dropped-field-looks-like-ended-errors.md) is not noticed at the edit either.

**Tests.** `a_new_path_for_a_field_that_has_gone_leaves_its_rules_incomplete_for_a_window` fails without the fix. `a_new_path_for_a_field_that_still_comes_keeps_its_history` is its control.
