# `tail` leaves out a round of requests that is tried again across a rotation

**Fixed.** The old inode keeps the cursor, and the new log is read from its start. `a_rotation_loses_no_line_however_much_the_new_log_repeats_of_the_old` tests it. See [following a log](../tail.md#a-log-only-grows).

## As it stood at 1a9b12ab

It was open. It came with [`tail` finding its place in a copy](tail-loses-its-place.md). `010f926` does not have it, and sends every trimmed copy again instead.

Found by a tester who tried to break the fix for [a burst of retries](tail-drops-burst-at-rotation.md), on real processes.

**How it shows.** A client asked for 15 different paths, all failed, and it asked for them again in the same second. The log was rotated in between. Of 3,130 lines the site took 3,115,
and a rule with a limit of 25 errors stayed SAFE through 30. There was no warning.

**The cause.** The new log begins with the old one's last lines, in their order. `tail` takes it for a trimmed copy, and goes on after them.

**What was tried.** A file was taken for a new log whenever the old one was still there under another name and they shared less than 2 KiB. The test below then passed, but
`a_log_that_is_put_back_from_its_rotated_name_is_not_sent_again` failed with 910 lines of 900, so it was undone. It would also have left a round of over 2 KiB, which is some ten lines of a browser's.

**Why the files cannot decide it.** `mv log log.1; tail -n 15 log.1 > log` leaves the same bytes under the same names, and there the lines must not be sent. The two tests have the very same files.
Reading the lines' times would narrow the doubt to a copy that is made within their second, where it would still trade lost lines for doubled ones. That was not tried: the code that follows files knows no format.

Nor do the files' times of birth and change tell them apart. In both cases the old file is renamed, and the new one is then made and written to: the two tests make the same system calls in the same order.
A server need not write to the old file after a rotation, and one that is not told to reopen does write to it after a trim.

**What to do meanwhile.** Log `$msec` or `$request_id`, so that a retry is another line.

**The test.** `a_rotation_loses_no_line_of_a_round_of_requests_that_is_tried_again` is expected to fail.
