# A member whose disk was full never caught up

Found by the outside review of a8ed07c0, on real processes.

**How it showed.** A member that returned kept its dead segments while it copied the new ones, ran out of room, and tried again for ever.

**The cause.** Only the writer made room, and a follower has none.

**The fix.** A follower gives up the records that only an audit could need, by the code that a start uses. If that does not help, it waits a second before the next try.

**The test.** `a_standby_whose_disk_is_full_gives_up_the_records_that_are_kept_for_audits`.
