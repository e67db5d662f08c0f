# The cut of a window with an offset names batches that did not count

**Open.** Found by a tester of the core, with the script `cut_of_an_offset_window_names_batches_that_did_not_count`.

**How it shows.** `mean(x)[10s] offset 10s` is FIRING at 900, and its cut names batches whose mean is 8.91. Statuses and values are right, and `audit` passes. It takes a rule whose windows all have an offset.

**Cause, by reading.** `seal` in `crates/site/src/window/mod.rs` ends a span at the newest batch, whatever the least offset is.

No fix has been tried yet. `a_window_with_an_offset_names_only_the_batches_that_counted` shows it, and is expected to fail.
