# `tail` left out new lines after a log with a header was emptied or rotated

**Fixed.** It came with [`tail` finding its place in a copy](tail-loses-its-place.md), and was in no release.

Found by a reviewer who tried to break the fix for [a new log with a banner](tail-skips-a-new-log-with-a-banner.md), with the real `tail`.

**How it showed.** The real `tail` followed logs of ten kinds through some 800 rotations, with and without `copytruncate`, gzip, a header, a restart, a batch in flight, or a state of the last release. Each line was counted.
It lost lines in three ways that the last release did not:

- A log with times and a header was emptied in place. If the header had been there before `tail` first ran, or the last release had sent it, all new lines up to the old offset were left out: 5,000 in one run.
  Without times, up to 120 were, which passed for lost lines that were coming back.
- A short log with a header was rotated. If one of the new log's first lines had been in the old one, it was left out with those before it, and with no warning.
- A prober without times writes the same lines in each round. After a rotation, its new log was taken for a copy of the old one.

**The cause.** In the first, `tail` had no record of the header, and fell back on the old offset although the first 4 KiB had changed. In the others, it took too little for proof of a copy.

**The fix.** If the log has none of the lines that were sent, and its first 4 KiB have changed, it is sent from its second line, with a warning. Where lines recur, those that come back are known by their order. After a header, a known line counts only if all before it are as they were, or once there are eight.
If the record of sent lines has the same 64 lines again and again, the log that follows a rotation is always new.

**The cost.** If a log is cut within its first 4 KiB, and `tail` has no record of those lines, they are sent. The record of sent lines, up to 16 MiB, is read at each rotation.

**The tests.** `a_log_that_is_emptied_loses_no_line_although_its_banner_was_never_sent`, `a_log_without_times_that_is_emptied_loses_no_line_although_its_banner_was_never_sent`,
`a_rotation_loses_no_line_that_follows_the_banner_and_has_come_before` and `a_rotation_loses_no_round_of_probes_that_have_no_times`.

**What is left** is in logs [whose lines are alike](tail-leaves-out-lines-that-are-alike.md).
