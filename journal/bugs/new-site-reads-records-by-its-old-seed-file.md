# A new site read records by its old seed file

**Fixed.** It asks the coordinators for the running rules first.

Found by the outside review of ff81bee6, as `new_site_reads_records_by_its_old_seed_file`.

**How it showed.** A field's `path` had been edited. A new site with the original file took records for 15 s before `sites add`, and the rule paged at 900 where every record had 20. A seed that lacked a field left its rules UNCERTAIN for a window.

**The cause.** Only a leader sent rules, and only to members, after the site had begun to take records.

**The fix.** A hello can ask for the rules, and any coordinator tells them to a certified site. A site with no rules of its own asks before it listens, and every 2 s while it is refused. A site that has had a leader never does, since its rules are evidence against a store that has lost edits.

**The test.** `a_site_that_waits_to_be_added_reads_records_by_the_running_rules_and_not_by_its_file`.

**The cost.** A site's certificate reads the rules even before the site is added. A retired site's at first did too, and no longer does: see `a_retired_site_is_not_told_the_rules`.

**If no coordinator answers,** the site must still take records, and reads them by `--config`. Doubting those would not do, since a rule pages on the sums that it has. So when the fleet's rules come, the site saves which fields it has read from other paths, and reads its log again without them before it reports anything.
Their rules say `lacks_field` for a window, and the others lose nothing but a checkpoint. `a_field_that_an_old_seed_has_misread_is_lacking_and_the_others_count` and `a_new_site_that_reached_no_coordinator_reports_no_field_that_its_file_has_misread` show it.

A retired site that is added again does the same, if the process that returns had been turned away. `a_retired_site_that_returns_reports_no_field_whose_path_was_edited_meanwhile` shows it.

**What is left.** A retired site that restarts just as it is added, and a member that is cut off during an edit of a `path`, count their records like ones from before that edit. Neither is told when the edit was made, so neither can say which records came after it.
The seed's cure would take the field from whole segments and discard the checkpoint, so a short absence would cost a member its long windows. Nothing finer was built.

**A member that missed the edit.** We had overlooked that every order has the tick of the last edit, in its edition, and that a segment's header has the definitions that read it.
A site that has taken batches for over a lease since that tick, by other paths, now gets the seed's cure. That no longer discards the checkpoint: a start takes the rules that read the field out of it, and the others keep their long windows.
See `a_member_that_learns_late_of_a_new_path_does_not_count_what_it_read_meanwhile` and `a_field_that_was_misread_costs_the_other_rules_nothing_of_a_checkpoint`.

The rules that read the field say `lacks_field` for one whole window, however short the absence was. Taking only the misread stretch out of a checkpoint, by negative panes, was weighed: a keyed table would keep the keys that the wrong path had made up.

**Two edits.** The edition has the last edit of any kind, so a site took a path's edit for new if another was made within a lease of its return.
The store now lists when a `path` or the `weight_field` was edited, and an order names the first of those since the site's own edition.
The first edit of any rule since then would have needed no list, but costs a site its sums of a field for a path that changed just as it returned. `a_member_that_has_missed_two_edits_goes_by_the_time_of_the_one_that_changed_a_path` has both cases.
