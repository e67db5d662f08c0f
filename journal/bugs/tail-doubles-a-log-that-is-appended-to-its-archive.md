# `tail` doubles a log that is appended to its archive

**Open.** Found by a tester. a8ed07c0 has it too.

**How it shows.** A cron job runs `cat access.log >> access.log-DATE` and empties the log, several times into one archive. Of 300 lines, 480 were counted.

**The cause, by reading.** The archive is followed as the log's first copy, and what is appended to it is then read as new lines.

**What to try.** A cursor that has gone on in a copy could pass over later lines that are dated before the last one sent, as after a break. That has not been tried.

**The test** `a_log_that_is_appended_to_its_archive_and_emptied_counts_once` is expected to fail.
