# Nothing paged while a script made one edit after another

**Fixed.** This covers `edits_in_a_row_stop_alerts`, also with `rules`.

Found by the outside review of `010f926`.

**How it showed.** While a script put sites in maintenance every 20 ms, a grouped rule's crossing paged nobody. While it edited rules, a plain rule was blind too.

**The cause.** Each edit lays out every monitor afresh, and throws away the first cut that the last edit began.

**The fix.** The leader keeps an edit back until the last one is stored and every monitor has settled each key once, or for a cut's deadline and a little more at most.
It does the same at the start of its term.

**The test.** `a_crossing_fires_in_time_while_edits_come_without_a_pause`.

**The cost.** An edit that follows another waits for a round trip or two to the sites, and under 2 s at worst, or [under 3 s](edits-in-a-row-keep-a-new-leader-from-serving.md) if that was not enough for the edit before it. One call to `POST /v1/sites` can change any number of sites.
