# `resolve_on_partial` skipped `keep_firing_for` when the failing site returned

**Fixed.**

Found by a tester of the core, on real processes. `010f926` has it too.

**How it showed.** A rule had `resolve_on_partial` and `keep_firing_for = "15s"`. The only site that failed was away for 24 s, and the page rightly stayed open.
The site returned a second after its value had come back, and the rule was SAFE at once.

**The cause.** After a turn, on-call has heard that the incident is over, so the alert does not wait again. The leader took any partial finding that had stopped firing for such a turn,
also one that had stopped only because the failing site was gone.

**The fix.** The leader already notes over which sites a partial finding must turn back, in the stored `paged_over`, while only that finding has paged.
It now does so for an alert that fires with `keep_firing_for` too, and skips the wait only after a turn.
At first it did so only with `resolve_on_partial` as well, which [could page falsely](turn-then-return-pages-falsely.md).

**The cost.** Such an alert's state is stored once or twice more when a site goes missing. No format has changed.

**The test.** `resolve_on_partial_skips_keep_firing_for_only_after_a_turn` fails without the fix.
