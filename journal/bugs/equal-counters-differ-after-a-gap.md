# Two equal counters differed after a gap, and paged

**Fixed.** Found by the outside review of a8ed07c0, with the script `equal_counters_differ_after_a_short_gap_and_page`.

**How it showed.** `rate(accepted) - rate(handled) > 0` paged one window after a restart of `scrape`.

**Cause.** Each series' gain was spread over the gap with a rounding of its own.

**Fix.** Equal gains round alike, and each record's fraction makes up the exact share, which imported rules add. So counters that add up to another still do in each batch.

**Test.** `equal_counters_have_equal_weights_in_every_batch` and `with_their_fractions_counters_that_add_up_do_so_in_every_batch`.

**Cost.** Each batch of a backlog has a record for every counter that gained anything, where a rare one had only as many as its gain.
