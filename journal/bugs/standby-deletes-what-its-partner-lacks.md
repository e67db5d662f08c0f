# A standby deleted the files that its partner had lost

Found by the outside review of a8ed07c0, on real processes.

**How it showed.** A checkpoint that was missing at the active member was deleted at the standby, and a day's sum was lost on both disks. So were the rules and the list of sources, and the rule was then SAFE without a dead server.

**The cause.** The copy followed the active member's directory, whatever had happened to it. A missing checkpoint did not count as damage.

**The fix.** A process remembers what it has written, and sends nothing else. The follower removes no file, but sets aside those of another log. A member takes a missing or damaged file from its partner, and the writer saves a checkpoint again that has gone. Segments that a full disk takes before a checkpoint has them stay at the standby. A start without a checkpoint that the rules need is a start on a damaged directory.

**The test.** `a_file_that_is_deleted_or_changed_at_the_active_member_stays_whole_at_the_standby`, `a_checkpoint_that_is_deleted_under_a_site_is_saved_again` and `releases::pair`.
