# `tail` stalled at each rotation of a large gzip log

**Fixed.**

Found by a tester of the clients and connectors, on real processes. `010f926` does not have it.

**How it showed.** nginx wrote its log with `gzip`, and the log was renamed. `tail` then sent nothing for about 4 s for each GB of text in the old log. Once that was longer than `max_age`, the new lines were late, and the rule never fired.

**The cause.** To see whether the new log is a copy of the old one, `tail` reads the old one's last lines. In a compressed file it could reach those only from the start. It then started from there once more, to go back to the lines that it had yet to send.

**The fix.** The reader of a compressed file notes where a gzip member begins, once in each MiB of text, and goes back only to the nearest such place. The last lines are sought from a MiB before the furthest that has been read, as they are in a plain file.

**The test.** `a_rotation_does_not_inflate_a_compressed_log_from_its_start_again`, which fails without the fix. It wipes an early part of the file, so it needs no clock to tell whether that is read again.

**What it cost.** 16 bytes of memory for each MiB of text. A file that is one large member has no such places, and a `tail` that has just started still has to inflate a log up to its place.
