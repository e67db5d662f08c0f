# Another team's short window dropped a rule's timeouts

**Fixed.** Found by testers of the connectors and of the operator's tools, with `another_teams_short_window_drops_records` and `one_teams_short_window_drops_anothers_records`.

**How it showed.** A fifth of the requests timed out after 30 s, and were dated by their start. Another namespace added a rule with a window of 15 s. The timeouts were then late for every rule, and the first team's page resolved.

**Cause.** Without a `max_age`, the shortest window of all rules was the greatest age. It also set how long an outage a `scrape` could make up for.

**Fix.** Each rule counts what it would if it were alone. A site takes a record that any rule can count, and logs its age. Rules without keys still share their sums, and each takes out the part that is too old for it.
A keyed table is not given such rows. `late_records` is judged for each rule, and fills, audits and `explain` read the logged ages. A `scrape`'s backlog has five times its length as its age.

**What was tried and weighed.**

- The first fix applied the shortest window only while most of 10 s of input was that old. In a total outage every request is such a timeout, so the other team's rule still kept the page from being sent. A small backlog also counted in short windows.
- The longest window alone lets [a backlog count in a short one](backlog-counts-in-the-short-window-of-a-burn-rate.md).
- Refusing the other team's edit would leave the same fault within one namespace.
- A test of the age inside each sum would end the sharing of sums between windows, and lose a long window's past at every edit.

**Tests.** `a_rule_counts_what_its_own_windows_allow_through_checkpoints_and_other_rules_edits`, `only_the_rules_for_which_most_records_are_too_old_are_blind`, and on real processes
`an_old_record_counts_for_a_long_window_and_not_for_a_short_one_also_after_a_restart`.

**Cost.** A batch with old records takes 1 to 3 more bytes a record in the log. It is copied once for each length of window that its records fall between, and the old ones are summed twice. That was not timed.
The log and the checkpoint gain optional parts, so earlier ones open unchanged.

A new or edited rule that takes over earlier sums has the old records that the earlier rules chose. `audit` gives 3 for a window that has both such an edit and such records.
A `scrape`'s outage that is too long for one rule is still named as an ended gap for all, although the others have its records.

**The fix that lasted.** The ages of rules are gone, with all of the above. A record lies in the pane of its batch's date, since [its batch has one date](../dated-batches.md), so any window has just its own.
`a_rule_whose_window_is_shortened_counts_no_record_that_is_too_old_for_it` passes.
