# `tail` took an archive for its log

**Fixed.** Found by a tester of the connectors, with `tail-takes-an-archive-for-its-log`. ff81bee6 is SAFE too.

**How it showed.** logrotate compressed the log and made no new one, and the server wrote on to the deleted file. After a restart `tail` said that it was up, and the rule was SAFE while every request failed.

**Cause.** Any followed file that was as new as the log [stood for it](tail-with-no-log-says-up.md). After a restart that is the archive.

**Fix.** A cursor remembers that it has gone on in a copy, and a copy does not stand for the log. The state has one more field, which an older state lacks without harm.

**Test.** `an_archive_does_not_pass_for_the_log`.
