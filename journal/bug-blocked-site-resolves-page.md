# A page resolved when the failing site stopped taking records

Found by a tester of the core, on real processes. `010f926` has it too.

**How it showed.** Only one site failed, and it began to refuse every batch, as it does on a full disk. When its failures had left the window, the page resolved.
That took `resolve_on_partial`, or else another site that was missing.

**The cause.** A site with `input_blocked` stays in the cut, with the same log. So the finding was back over the same sites and passed for a turn, although that site had taken the failures with it.

**The fix.** While a site takes no records, a partial finding that has fired is not found to be back, unless it has been across with none of that site's records in the window.
So a disk that stays full does not keep later incidents at other sites from ending. [The fix for edits](bug-edit-resolves-partial-page.md) has the details.

**The cost.** If an incident at other sites ends while the blocked site still has records in the window, its page stays open until that site takes records again.
A site counts as blocked only after a lease of refusals, so with a window shorter than that the failures can still be gone before anyone knows why.

**The test.** `a_finding_does_not_turn_because_a_site_takes_no_records` fails without the fix.
