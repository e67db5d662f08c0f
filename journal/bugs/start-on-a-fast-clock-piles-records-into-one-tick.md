# A start on a fast clock piled a site's records into one tick

**Fixed.** Shown by `start_on_a_fast_clock_piles_records_into_one_tick`. Found by a tester of the core.

**How it showed.** A site started alone and 60 s ahead, and took a batch. After its clock was corrected, a minute of steady traffic all got one tick, and a count over 10 s paged.

**Cause.** Ticks in a log never go back, so a stamp by a guess of the time could not be undone. Nor could what else the site did by it: a guess that was a day ahead removed the whole log as old.

**What was tried first.** Reporting that tick as lost input made the rule UNCERTAIN, but it still paged, since the data at hand were across. Answering some of the records as late left a window's worth.

**Fix.** While a site guesses, it removes nothing and saves no checkpoint. If the guess is over a second off either way, the writer writes its segments again under their true ticks, and starts afresh on that log. One save of the state switches both the time and the segments.

That also mends two leads. A guess now stays a guess through a restart, where the wall clock used to second it. And a wiped site on a slow clock tells the leader when it truly started, by which its loss is dated.

**Tests.** `batches_keep_their_distance_after_a_guess_that_was_ahead`, `the_batches_of_a_wrong_guess_count_in_their_true_ticks_through_restarts_and_crashes`, `a_guess_that_was_ahead_is_still_a_guess_after_a_restart_or_a_reboot` and `a_start_on_a_slow_guess_is_dated_by_the_true_time`.

**Cost.** Old segments stay longer while a site guesses, and batches wait while the log is rewritten. The tick in a batch's first answer is not the one that it counts in.

**What is left.** Once the guess's first batch is due to leave the log, which takes 15 minutes by default, at `--max-log-size`, on a full disk or across a reboot, the batches stay where they are, and the first attempt's behaviour holds. `a_guess_that_outlasts_the_retention_lets_old_batches_go_and_is_a_loss_if_it_was_behind` shows that.

**The pile is gone too.** Batches that share such a tick are [dated by the true time](../dated-batches.md), and are late where the guess has already stamped batches for that time.
See `batches_keep_their_distance_after_a_guess_that_can_no_longer_be_undone` and `steady_input_is_no_surge_after_a_guess_that_was_ahead_and_can_no_longer_be_undone`.
