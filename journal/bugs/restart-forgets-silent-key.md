# A customer that is down turns SAFE after a restart that follows an edit

**Fixed.**

Found by the outside review of `010f926`.

**How it showed.** A customer fired for its silence after an edit of `where` (`restart_forgets_silent_key`), or under a new rule (`new_rule_forgets_silent_key`). Its site restarted before the next checkpoint, and
the customer turned SAFE. In the plan `short-window-is-never-filled`, the same cause left a rule with `short_log` for all of `forget_after`.

**Cause.** A table asked for a fill only while its window lacked sums. A start replays the edit and the batches after it, by when the window is whole. The keys of the first window, which only the fill would have brought, were never read.

**Fix.** A table waits for its fill for as long as a record from before the edit could be remembered (`Entry::is_waiting`), and a second edit passes that debt on. The site saves a checkpoint after each edit and each fill, and removes no segment until it has.
The first version went on removing once the fill was done, and the randomised test found a restart just then (`a_fill_that_no_checkpoint_has_keeps_its_log`).

**Tests.** In `writer/tests/silent_keys.rs`: `a_restart_soon_after_an_edit_of_which_records_count_keeps_a_key_of_the_first_window`, `a_new_rule_keeps_its_silent_key_through_a_long_stop` and
`a_short_window_that_is_whole_before_its_fill_begins_is_still_filled_for_its_silent_keys`.

**Cost.** Up to two more checkpoints for each edit. The log does not shrink while edits come every few seconds, unless the disk is full. A start within seconds of an edit says `filling` until it has read its log again.

**Review.** The hand-over of silent keys and the recovery were read against the rule that an edit and a restart pass on the same state, and their tests and saved plans were run again. Nothing was found.
