# A standby kept a time that had been corrected

Found by the outside review of a8ed07c0, on real processes.

**How it showed.** The active member started an hour ahead and was corrected. At a later clean stop, the standby took its log to be in the future and gave it all up. A standby that was away during the correction reported lost input, although none was lost.

**The cause.** The standby renewed its horizon only when that was about to run out. And it took any two groups that were cut away for a loss, also when they had only moved to other ticks.

**The fix.** Each state that the active member sends brings a new horizon. What was cut is compared with the log once that is complete, and only what it lacks is a loss.

**The test.** `a_standby_follows_a_correction_of_the_time_whether_it_is_there_or_away`.
