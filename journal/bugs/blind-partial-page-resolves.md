# A page resolved when its rule went blind while a site was missing

**Fixed.** Late records and a lacking field are refused gaps. In [the incident machine](../incidents.md) such a gap at a failing site holds the page, and a failure elsewhere pages anew. The tests are `a_failing_site_that_refuses_its_input_holds_its_incident` and `a_bystander_that_refuses_its_input_holds_no_incident`.

The rest of this page is from before that.

Found by a tester of the core, on real processes. `010f926` has it too.

**How it showed.** One site was dead, so the incident's page was a partial finding. The other sites' records then came too late to count, or their key was renamed.
As the window drained, the page resolved, although every request still failed.

**The cause.** Blindness kept only a whole finding from resolving a page. A partial one that was back over the same sites passed for a turn.

**The first attempt.** A fix was made and undone. While its rule was blind, a partial finding that had fired was not found to be back.
But one late site makes a rule blind for as long as it is late. An incident at other sites then never ended, and [the next one paged nobody](blocked-site-swallows-next-page.md).
A page that never comes is worse than one that resolves early while the missing site has a ticket.

With no site missing, a blind rule keeps its page open, as it always has. A second incident in that time does not page again either.
