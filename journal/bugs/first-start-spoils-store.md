# An interrupted first start stopped every later one

**Fixed.** Its reproduction is `first_start_spoils_store`.

Found by the outside review of `010f926`.

**How it showed.** A lone coordinator's first start met a full disk. Every later start failed with `I/O error: invalid data`. A truncated `store.redb` aborted with a panic.

**The cause.** The file was made in place, and redb cannot open one that is half made. redb also asserts that a file is as long as its header says.

**The fix.** The file is made as `store.redb.new`, and renamed once it is whole. A panic while the store is being opened ends the process with status 1 and an error that says what to do.

**The tests.** `a_first_start_that_was_cut_short_stops_no_later_one` and `a_store_that_was_cut_short_is_refused_with_what_to_do`.

**The cost.** None. A half-made file that an earlier release left cannot be told from a damaged one, and must be moved aside.
