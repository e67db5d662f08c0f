# A standby acknowledged batches into a deleted file

Found by the outside review of a8ed07c0, on real processes.

**How it showed.** The standby's newest segment was deleted while it ran. It stayed in sync, and after the next takeover 50 batches were gone while the rule was SAFE.

**The cause.** It kept the file open and went on writing to it. Mending made a new file of that name, and filled it only as far as the state had noted.

**The fix.** Before and after each write, and at each idle round, the standby checks that the open file still has its name and its length. If not, it gives no receipt, and the next link sends the segment again. The writer of any site begins a new segment in that case, and the state's file is written afresh.

**The test.** `a_standby_gives_no_receipt_once_its_newest_segment_is_gone_and_has_it_again_on_the_next_link`, and `pairs::files`. The first draft checked only after the write, which had made a truncated file as long as it should be. The test found that.
