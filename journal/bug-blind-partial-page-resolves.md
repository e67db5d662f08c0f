# A page resolved when its rule went blind while a site was missing

**Open.** A fix was built, and undone because it lost pages.

Found by a tester of the core, on real processes. `010f926` has it too.

**How it showed.** One site was dead, so the incident's page was a partial finding. The other sites' records then came too late to count, or their key was renamed.
As the window drained, the page resolved, although every request still failed.

**The cause.** Blindness kept only a whole finding from resolving a page. A partial one that was back over the same sites passed for a turn.

**It is still open.** A fix was made and undone. While its rule was blind, a partial finding that had fired was not found to be back.
But one late site makes a rule blind for as long as it is late. An incident at other sites then never ended, and [the next one paged nobody](bug-blocked-site-swallows-next-page.md).
A page that never comes is worse than one that resolves early while the missing site has a ticket.

With no site missing, a blind rule keeps its page open, as it always has. A second incident in that time does not page again either.

**The test.** `a_finding_does_not_turn_while_its_rule_is_blind` is marked as expected to fail.
