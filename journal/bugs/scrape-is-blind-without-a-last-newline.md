# `scrape` was blind for good once a page lost its last newline

**Fixed.** Found by the outside review of a8ed07c0, with the script `scrape_is_blind_once_a_page_loses_its_last_newline`.

**How it showed.** An exporter gained a last line with no newline. Every page was refused as cut short, also after a restart.

**Cause.** [The guard against cut pages](scrape-takes-a-cut-page-for-a-reset.md) went by the newline alone, and never changed its mind.

**Fix.** Such a page is refused only if a series has fallen or gone too. If the next has the same lines with other numbers, the exporter has changed, and counting begins afresh after a hole.

**Test.** `an_exporter_that_stops_ending_its_last_line_is_still_read`, which also has a page that stays cut.
