# An outage beside stray lines paged nobody

**Partly fixed.** Found by a tester of the fixes, with `outage-beside-strays`. ff81bee6 pages in time.

**How it showed.** A log had 1,000 requests a second, and two lines a second that were late or no records. The requests stopped for a minute. A `below` total over 10 s was FIRING for 63 s, and no page came.

**Cause.** [A fix](late-input-passes-for-strays.md) made the strays a gap a second after the good input had stopped. The page of a low total waits during a gap, since the input that is turned away is taken to be as large as before.

**Fix.** That fix is undone.

**Tests.** `stray_lines_are_no_gap_in_the_first_seconds_of_an_outage` and `late_strays_are_no_gap_in_the_first_seconds_of_an_outage`.

**Cost.** A page under a short window can again resolve early when traffic falls as it turns late or malformed.

**What is left.** By the code, the strays are still [most of the input](rejected-records-resolve-a-page.md) after 10 s, so the page of a total that crosses only after that waits. There was no time to mend that.
`stray_lines_are_no_gap_later_in_an_outage` is expected to fail.
