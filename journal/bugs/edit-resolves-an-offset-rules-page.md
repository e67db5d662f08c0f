# An edit resolves the page of a rule whose `offset` reaches beyond the log

**Open.** Found by a tester of the operator's tools, with `edit-resolves-an-offset-rules-page`. ff81bee6 has it too.

**How it shows.** A firing rule with an `offset` gets a `where` that every record passes. Its failure lies in a part that the sites' logs no longer have. The rule is UNCERTAIN with `short_log`, and its page resolves. Rules with no offset stay open.

**Cause.** By reading, a gap that has ended holds a page only if it lasted until the incident opened. A gap in a past window always ends before that.

**What is left to try.** Comparing the gap with the windows as they lay when the incident opened. It was not tried.

**Test.** `an_edit_resolves_no_page_whose_failure_is_in_a_past_that_the_log_lacks` is expected to fail.
