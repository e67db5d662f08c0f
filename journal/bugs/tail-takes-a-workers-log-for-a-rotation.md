# `tail` took a worker's log for a rotation

Found by the outside review of a8ed07c0.

**How it showed.** Under `*.log`, the workers' `web.1.log` and `web.2.log` were never read, and the rule was SAFE while all their requests failed.

**The cause.** A match was dropped for its name alone.

**The fix.** The length of each such match is watched, and saved. One that gains text which no other file has, twice or after a rest of 2 s, becomes a log from the length that it first had.
Once is not enough for a file that has not rested, since the last piece of a copy or an archive comes just as its original goes.

**What the first fix broke.** A tester copied an old rotation back from another disk, and it was sent. So lines from before the file's birth make no log, and text without times must end in a whole line three times in a row, or keep coming for five minutes.
A worker's file that woke and was rotated during a stop was also missed, and is now found by its inode. One that was compressed meanwhile is still missed.

**The tests** are `each_line_of_workers_whose_logs_are_named_as_rotations_counts_once_also_across_restarts` and `a_rotation_that_grows_as_it_is_copied_or_compressed_is_not_sent`. An older test had demanded that such a line be left out, and now demands that it be sent.
