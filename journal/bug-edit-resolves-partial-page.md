# An edit resolved a page while a site was missing

**Fixed.**

Found by a tester of the core, on real processes. `010f926` has it too.

**How it showed.** One site was dead, so the page for `count() where status >= 500` was a partial finding. An edit made the rule read a new field.
The page resolved 0.4 s later with "count() = 20, not above 500", although the errors had not eased, and paged again once enough of the window was known.

**The cause.** The records from before the edit lack the field, so they counted as none and the value was back. That was a finding over the very same sites as the one that had paged,
and its reason was still `missing_sites`, which hides `lacks_field`. So it passed for a [turn](../docs/reference/pages.md#one-incident-one-page).
[Blindness](bug-blind-partial-page-resolves.md) and [a site that takes no records](bug-blocked-site-resolves-page.md) do the same. This fix covered them at first, but those parts [lost pages](bug-blocked-site-swallows-next-page.md) and were undone.

**The fix.** While a partial finding fires, a cut that is back is no finding if it may be back only because the failures are no longer seen (`Watch::may_only_seem_back`).
The status is then UNCERTAIN with no `partial`, which ends no page and counts toward no `keep_firing_for`. Once the failures could be seen again, a cut that is back is a turn as before.

Here that means `lacks_field` or `short_log`, unless the alert has been across under that same caveat with the same sums. A new rule can lack a field for days,
and the incidents that begin in that time must be able to end. No format has changed.

**What failed.** Counting `lost_input` too made partial findings late in the simulator, for nothing: a site that loses input gets a new log, which already rules out a turn.

**The cost.** If the incident does end just after such an edit, its page stays open until the window is known, which takes up to the window's length. A second incident in that time does not page again.
A new leader does not know under which caveat the alert was across, so the same goes for one that came back during a takeover.

**The tests.** `a_finding_does_not_turn_because_the_older_part_of_its_window_is_no_longer_known` and `a_finding_does_not_turn_on_a_second_edit_that_makes_less_of_its_window_known` fail without the fix.
`a_finding_turns_if_it_was_across_without_what_is_not_known` keeps the fix from holding too much.
