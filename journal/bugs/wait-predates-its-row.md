# A wait was dated from before the edit of its row

**Fixed.** The list of ff81bee6's bugs has it as "Wait predates its row".

**Found by** the author of [the tables](../tables.md), who noted it.

**How it showed.** A row was tightened under a key's value. The key paged up to one judged tick before its `for` had passed since the edit, which is 9 s under a long `for`.

**Cause.** The last judged tick, from before the edit, was judged again by the new limit.

**Fix.** A monitor keeps the limits of the judged ticks that it may still look at. A key whose limit differed at one starts no wait there. A new leader lacks the old table, so it starts no wait before the last edit of any.

**Test.** `no_wait_is_dated_from_before_the_edit_of_its_row` and `a_wait_that_an_edit_of_its_row_ends_starts_again_no_earlier_than_that`.

**Cost.** If a leader is lost just after it has stored a table, a wait that it had yet to store starts one judged tick later.
