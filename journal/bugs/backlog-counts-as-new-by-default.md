# A backlog counted as new traffic, except from `tail`

**Fixed.** Found by the outside review of ff81bee6, in the documents.

**How it showed.** Without `max_age`, an hour of good requests that a stuck shipper delivered at once outweighed the bad ones of the last minute.

**Cause.** Ages were checked only if the rule file or the shipper asked.

**Fix.** A record is late by default if its `time` is a Unix time or has a zone, and is older than the shortest window and than a minute. `?check_age=false` turns that off.

**What was weighed.** The check that `tail` asks for takes an unreadable time for late, and reads one without a zone in the site's. As a default, that would blind every site whose records use `time` for something else.
[Each rule goes by its own shortest window](another-teams-short-window-drops-records.md).

**Test.** `a_backlog_is_late_although_nobody_has_asked_for_that_if_its_times_are_beyond_doubt`.

**Cost.** Reading a time takes [20 to 130 ns for each record](../bad-input.md#late-records). A shipper that sends old records on purpose must now say so.
