# A page resolved when its rule went blind while a site was missing

Found by a tester of the core, on real processes. `010f926` has it too.

**How it showed.** One site was dead, so the incident's page was a partial finding. The other sites' records then came too late to count, or their key was renamed.
As the window drained, the page resolved, although every request still failed.

**The cause.** Blindness kept only a whole finding from resolving a page. A partial one that was back over the same sites passed for a turn.

**The fix.** While its rule is blind, a partial finding that has fired is not found to be back. [The fix for edits](bug-edit-resolves-partial-page.md) has the details.

**The cost.** An incident that does end while its rule is blind keeps its page until the rule can see again, as it always has with no site missing.

**The test.** `a_finding_does_not_turn_while_its_rule_is_blind` fails without the fix.
