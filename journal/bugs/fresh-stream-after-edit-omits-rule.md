# A fresh event stream left out a rule that had just been edited

**Fixed.**

Found by a tester who checked a record of clients' requests against the promises.

**How it showed.** A stream that was opened as a rule's limit was edited began without that rule and its firing groups, in 13 of 20 edits. They followed as events within 0.3 s.

**The cause.** The edit's commit ends the rule's statuses, and the next come with a later commit. A fresh stream waited for a rule with no status only [after a takeover](fresh-stream-omits-firing-groups.md).

**The fix.** It waits in the same way after an edit of the rules, and has the same bound: 1.75 s from when the leader took the edit.

**The cost.** A stream that is opened just then begins a commit later, or gets 503. A rule that takes longer than that bound is still left out, as it is after a takeover.

**The test.** `a_fresh_stream_waits_for_the_status_of_a_rule_that_has_just_been_edited_and_no_longer` fails without the fix.
