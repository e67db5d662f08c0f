# After a stop, a backlog pages as a surge most of a window later

**Fixed.** Found by a tester of the connectors, with the script `backlog-pages-a-surge-a-window-later`. ff81bee6 has it too.

**How it shows.** Traffic is a steady 100 lines a second, under `rate()` above 130 over 30 s, with no `max_age`. The site or its `tail` is stopped for 15 s. The rule pages 24 s after the return.

**Cause.** A backlog that is younger than the window counts in the tick of its arrival, and stays for a whole window from there. The window so comes to hold 45 s of traffic. A `max_age` bounds the excess to that age.

**What was weighed.** Nothing was built, since each small mend trades this false page for a missed one.

- Turning away what is older than a fifth of the window, as for `scrape`, would lose a failure that lies in the backlog.
- [Counting each record at its own time](late-records-count-for-no-window.md) would undercount timeouts that are dated by their start.
- Withholding the page of an `above` total while a backlog is in its window would withhold a real surge too. The site would have to report the backlog's sums apart, which changes the wire.

**Fix.** None of those: a record enters on arrival and leaves when its batch would have, since [its batch has one date](../dated-batches.md).

**Tests.** `a_backlog_leaves_the_window_when_its_own_time_does` and `a_backlog_fills_its_dip_and_is_no_surge_afterwards`.
