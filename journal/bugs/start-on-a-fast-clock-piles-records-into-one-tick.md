# A start on a fast clock piles a site's records into one tick

**Open.** It has been narrowed. Shown by `start_on_a_fast_clock_piles_records_into_one_tick`. Found by a tester of the core.

**How it showed.** A site started alone and 60 s ahead, and took a batch. After its clock was corrected, a minute of steady traffic all got one tick, and a count over 10 s was FIRING on a whole cut.

**Cause.** Ticks in a log never go back, so every batch gets the tick of the wrong guess until the time has caught up.

**What was tried.** The site now reports that tick as lost input, so the rule is UNCERTAIN and not FIRING. That alone still paged, since the data at hand were across.
Records that come more than the longest window before that tick are now also answered as late, because they should have left every window by then.

**What is left.** Up to the longest window of that site's traffic still piles up. A total can then be across on those data, and page, above all in a shorter window. The cure is to write those batches again under their true ticks.

**Tests.** `input_that_piles_up_in_one_tick_after_a_guess_that_was_ahead_is_not_taken_for_true` and `no_more_than_a_window_of_input_piles_up_after_a_guess_that_was_ahead`.
`batches_keep_their_distance_after_a_guess_that_was_ahead` is expected to fail.
