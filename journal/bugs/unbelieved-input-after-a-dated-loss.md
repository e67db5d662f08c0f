# The input of a process that was not believed could be left out with no doubt

**Fixed.** It came with [the fix that keeps the date of a loss](forgotten-duplicate-is-doubted-again.md), and was never released.

Found by a reviewer, by reading.

**How it showed.** A reviewer found it by reading. The store's mark names a clone, although an earlier leader has gone back to the real site. The real site reports once to the new leader, with input of its own, and stops.
The clone answers, and is believed. After a lease the site was no longer in doubt, although the real one's input was left out.

**The cause.** A process that could date the clone's loss was expected to be believed soon, so the leader did not note that its input was at stake.

**The fix.** Such a process is believed at once if it is alone, as if the earlier leader's mark had been stored. If it is not believed, its input counts as lost, like that of any duplicate.

**The test.** `the_input_of_a_process_that_is_not_believed_again_is_lost_although_it_knows_of_an_earlier_loss`, which fails without the fix.

**What it cost.** If the clone's link is still open at the new leader, the site is in doubt for another window, as it was before the earlier fix.
