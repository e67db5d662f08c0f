# A clone's records are left out in silence once the real site restarts

**Fixed.** It has no script, and was found by [reading](../duplicate-sites.md).

Found by reading, during [the work on duplicate sites](../duplicate-sites.md), and then taken up by the outside review of `010f926`.

**How it would show.** A site is cut off, and a clone of it is believed, acknowledges records and stops. The site restarts, with a log of the same id that is at least
as long. The leader takes that for an ordinary restart, and serves SAFE without the clone's records.

**The cause.** A new process was held against the leader's mark only by its log's id and length.

**The fix.** A site saves which of its processes a leader last acknowledged, and the next one reports that until it is acknowledged itself. If the mark names another process,
which ran after that one began, the log is treated as one that was put back: it gets a new id, and rules are UNCERTAIN with `lost_input` for a window.
A process may die between the leader's mark and its own note. So nothing is concluded if the disk has an unacknowledged start from before the mark, or within 3 s after it.

**The tests** are `a_restart_after_a_clone_was_believed_is_a_loss_however_long_the_log_is`, and `the_first_start_that_no_leader_has_heard_of_is_kept_until_one_has` for the disk.

**The cost.** One bit in each report of wire version 6, about 15 bytes in a process's first reports, and an optional field in `state`. The mark does not say whether its process took
input, so a clone that took none, or an older copy of an idle site's disk, costs the same window.

**Review.** A real site was killed and started 67 times, often before a leader had heard it, while the leader was paused or killed or all coordinators were.
Its log kept its id, and the rule was SAFE again each time.
