# An edit resolves the page of a rule whose `offset` reaches beyond the log

**Fixed,** but for a stated bias. Found by a tester of the operator's tools, with `edit-resolves-an-offset-rules-page`. ff81bee6 has it too.

**How it shows.** A firing rule with an `offset` gets a `where` that every record passes. Its failure lies in a part that the sites' logs no longer have. The rule is UNCERTAIN with `short_log`, and its page resolves. Rules with no offset stay open.

**Cause.** A rule that the logs cannot fill is stretched over its window, and that went for an ending too, however little of the window was covered. A total with no offset resolved as well, and paged again as its window filled.

**Fix.** No page ends, or is held, while the logs cover less than `unseen_for` of the window. That is the same time for which such a rule opens none.

**What was weighed.** Holding the page until the whole window is covered. But an operator who mends a false page of a rule with a window of a day, by a `where`, would then keep it for a day. The sums do not say whether a failure was filtered out or lies in the part that is lacking, so the rest is a bias.

**That still resolved the usual case**, which b222729a had kept open: a window of an hour, ten minutes of log, and a failure of 20 minutes ago. So a page also stays open while most sites lack the part of the window in which it opened, counted back by its `offset`.
That takes no stored state. The operator above keeps a false page that is older than the logs, and can end it by renaming the rule.
The test is `an_edit_keeps_a_page_open_until_the_records_that_opened_it_and_that_the_logs_lack_have_left`.

**Tests.** `an_edit_resolves_no_page_whose_failure_is_in_a_past_that_the_log_lacks` was expected to fail, with logs that covered five minutes of ten. It now has logs that cover none. Its old input is `a_page_ends_once_its_edited_rule_is_back_over_unseen_for_of_its_window`, which expects the bias.
`a_page_goes_on_while_the_window_of_its_edited_rule_fills` has the total.

**A page that had waited out `for`** still resolved, as a tester of a8ed07c0 found: a burst of errors paged ten minutes later, when it had left the logs, and an edit of `where` then ended the page. The rule went by the time at which the page opened, and now goes by that at which its wait began.
The test is `an_edit_keeps_a_page_open_whose_wait_began_in_a_part_that_the_logs_lack`.

**What is left.** A page also opens long after its records if its rule has just been renamed or given another `by`. An edit of the sums within the next ten minutes then resolves it. The store does not say whether a crossing was seen to begin.
To go by the whole window of the opening cut would need no such fact, but would keep every false page that an operator mends for a whole window.
`an_edit_keeps_a_page_open_that_a_renamed_rule_opened_for_records_that_the_logs_lack` is expected to fail.
