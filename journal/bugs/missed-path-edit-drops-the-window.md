# A site that had missed an edit of a `path` dropped all its sums of that field

**Fixed,** unless the site saves a checkpoint before it learns of the edit. Found by a tester of a8ed07c0.

**How it showed.** A site had 90 failures in a window of a day, and was stopped while the field got a new `path`. As it returned, one batch got in some milliseconds before the leader's rules. All 90 stopped counting, so 20 more did not pass the limit of 100.

**Cause.** The site noted only the last batch that the old path had read, and took every earlier one for misread too. Its window could also not go on past a stretch that a rule must leave out.

**Fix.** The leader's order has the tick of the edit, and only the batches since then are misread. A start replays them into a generation of their own, which the rules that read the field leave out. Those have a gap for just these ticks, and keep their sums from before. The same goes for the `weight_field`.
A checkpoint that was taken and not yet written is dropped as the site learns of the edit.

**What was weighed.**

- To excuse a site for the first lease after its start would have left the rule exact in the tester's run. But a shipper sends its whole backlog in those moments, and the rule would then be SAFE without it.
- To blank the field in those batches fails for a field with a `default`, and skews a mean that shares its count with another rule.
- The gap needs its beginning. A leader stretches sums over the part of a window that they do not cover, and would have stretched the day's sums as if they were a moment's.

**Tests.** `a_missed_edit_of_a_path_costs_its_rules_only_the_batches_since_the_edit` and `a_missed_edit_of_the_weight_costs_only_the_batches_since_the_edit`.

**Cost.** The rule still says `lacks_field` until the misread batches have left its window, and pages on the rest. The file `misread` has the first position of each entry appended, and a checkpoint has the stretches appended. a8ed07c0 ignores both, so after a return to it such a rule counts the misread batches of a checkpoint.

**Two edits.** A tester of this fix cut a site off through an edit of `x` and a later one of `y`. Twenty good records of `y` between them were dropped, and nobody was paged, since the order had one tick for all fields.
The store now keeps which fields each edit moved, and the order has each field's own tick appended. An edit that an earlier release stored names none, and stands for all.
The tests are `a_site_that_misses_two_edits_keeps_the_second_field_up_to_its_own_edit` and `a_field_is_misread_from_its_own_first_edit_unless_an_earlier_one_names_no_fields`.

**What is left.** A site that runs cut off from the leader saves checkpoints, which mix misread batches into the sums. The rules that read the field then lose their earlier sums, as before. Undoing that takes the checkpoint from before the edit, and all of the log since.
`a_missed_edit_of_a_path_costs_no_earlier_sums_although_a_checkpoint_has_followed_it` is expected to fail. Sums that are read from the log again, as for a rule that is edited later, also begin after the stretch.
