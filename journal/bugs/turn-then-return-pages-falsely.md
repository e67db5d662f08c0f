# A healthy site's return paged after a turn had resolved the page

**Fixed.**

Found by a tester who tried to break the fix for [a skipped `keep_firing_for`](keep-firing-skipped-on-return.md). That fix caused it, and no release has it.

**How it showed.** An incident ended while a healthy site was missing. During the partial finding's `keep_firing_for`, an edit added `resolve_on_partial`, or the leader was upgraded from `010f926`.
The turn resolved the page. When the site returned, a new page said "FIRING: mean(x) = 10, no longer above 50".

**The cause.** The leader noted in `paged_over` where the partial finding had been across only if the option was already on, and an earlier release did not note it at all.
So the pager saw a turn and the leader did not. The leader then waited out `keep_firing_for` again, as FIRING, with no alert open.

**The fix.** The note is kept for every firing alert that has `keep_firing_for`, whatever `resolve_on_partial` says. If the leader takes over a wait that has no note, or an edit has only just added `keep_firing_for`, it assumes a turn, as earlier releases always did.
That ends with the next cut that is whole or across.

**What was considered.** The pager could open no alert for a FIRING whose value is back. But if the value then crosses again, the status does not change, and nobody would be paged.

**The cost.** More alerts store their state once or twice more when a site goes missing. No format has changed.
A wait that an earlier release began ends as it would have under that release: if the failing site was the missing one and returns healthy, `keep_firing_for` is skipped that once.

**The tests.** `a_turn_counts_although_an_edit_came_first` and `a_turn_that_began_under_an_earlier_release_counts` fail without the fix.
