# Shippers never caught up with a site that answered in 600 ms

Found by the outside review of a8ed07c0.

**How it showed.** `tail` and `scrape` were paused for 6 s, and then fell further behind for good.

**The cause.** One batch is under way at a time, and each stood for half a second. A batch of `tail` also held a mebibyte of each log at most, which a busy log outgrows.

**The fix.** A batch stands for at least three times as long as the fastest of the last three took, and may hold a mebibyte for each tenth of a second of that, up to 16.
Twice would not do for a log whose times are whole seconds. `scrape` saves the length with its backlog, so a restart sends the same batches.

**The cost.** At such a site a backlog leaves the window in larger steps.

**The tests** are `each_batch_of_a_backlog_stands_for_longer_than_a_slow_site_takes_over_it` and `a_backlog_for_a_slow_site_has_fewer_batches_and_the_same_weight`.
