# An `accept-loss` from long ago gave the lead to a stale member

Found by the outside review of a8ed07c0, on real processes.

**How it showed.** After a restore of the store, a member that lacked 150 records was made active, and the rule was SAFE.

**The cause.** The leader used any accepted loss unless the site's mark was later, and a restored store has no marks.

**The fix.** The leader notes which disk and position are waiting, and since which tick. An accepted loss counts only for a log that was waiting by its tick, and the commit ends the wait. If the leader changes between the command and the commit, the command has to be given again.

**The test.** `a_loss_that_was_accepted_long_ago_gives_no_stale_member_the_lead_after_a_restore`.
