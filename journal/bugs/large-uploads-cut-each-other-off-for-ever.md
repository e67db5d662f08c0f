# Shippers with large batches cut each other off for ever

**Fixed.** Some uploads always finish, and a site that takes none is not ready.

Found by the outside review of ff81bee6, as `large_uploads_cut_each_other_off_for_ever`.

**How it showed.** Forty shippers sent batches of 10 MB at 3 MB a second. None was taken in 40 s, while the site was ready and the rule SAFE.

**The cause.** When memory ran short, a new upload cut off the oldest, which was the nearest to its end. That refusal did not count toward `input_blocked`.

**The fix.** A younger upload gives way to an older one, and the oldest to none. An upload that has stalled gives way to any. Bodies that are cut off, or break off, count toward `input_blocked`.

**The test.** `every_one_of_many_shippers_with_a_large_batch_gets_it_in` and `of_two_uploads_that_trickle_the_younger_gives_way_and_the_older_finishes`, on a paused clock, and `a_site_at_which_no_upload_finishes_is_not_ready`.

**The cost.** One stalled upload can keep half of the room until the server's own timeouts end it.

**What was weighed.** Age alone would let two trickling senders keep all of the room. Protecting only the oldest would let one upload finish at a time.
