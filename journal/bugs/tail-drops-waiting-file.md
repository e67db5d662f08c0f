# `tail` drops a rotated file that is compressed before its turn

**Fixed.** This covers `tail_drops_waiting_file`.

Found by the outside review of `010f926`.

**How it showed.** `tail` found two rotated files, was stopped while it sent the first, and the second was compressed. Its 100 lines were never sent, and nothing was logged.

**The cause.** A cursor learned its file's first line only when it sent a batch. Until then it knew the file by its inode alone.

**The fix.** A cursor notes the first line as soon as the file has one, and finds a copy by it. If there is none, `tail` warns.

**The test** is `a_file_that_is_compressed_while_it_waits_for_its_turn_is_read`. The fix costs nothing.
