# `tail` doubled a log that is appended to its archive

**Fixed, but for a busy log.** Found by a tester. a8ed07c0 has it too.

**How it showed.** A cron job runs `cat access.log >> access.log-DATE` and empties the log, several times into one archive. Of 300 lines, 480 were counted.

**Cause.** The archive was followed as the log's first copy, and what was appended to it was read as new lines.

**Fix.** Lines that begin as the next file does, in a copy that had been read to its end, are that file's. They are left to its cursor, which goes on in the archive once the log is emptied. So lines that only the archive has are sent too, and no times are needed.

**Tests.** `a_log_that_is_appended_to_its_archive_and_emptied_counts_once`, which was an expected failure, and `lines_that_reach_an_appended_archive_unread_are_sent_once_whenever_it_looks_or_restarts`.

**What is left.** A tester found that the whole turn still counts twice if the server logs a line between the `cat` and the emptying, and `tail` reads that line: 341 records for 286 lines. By reading, `go_on_as` needs the archive to hold all that the log's cursor has seen. This has had no attempt, and has no test.
