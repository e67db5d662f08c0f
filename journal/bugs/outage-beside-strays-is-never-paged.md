# An outage beside stray lines pages late, or not at all

**Fixed.** Found by a tester of the fixes, with `outage-beside-strays`. ff81bee6 pages in time, so this is a cost of [the fix for pages during a refusal](stopped-scrape-raises-a-page.md).

**How it showed.** A log had 1,000 requests a second, and two lines a second that were late or no records. The requests stopped for a minute, and those lines went on.
`below` totals over 10 s and over 60 s were FIRING, and no page came. Only the tickets `SafezoneSiteFaulty` and `SafezoneInputStopped` opened, 17 s and 32 s after the stop.

**Cause.** Once the good input has stopped, the site turns most of its input away, and reports a gap. A gap has no size, so the leader takes the site to have refused all that it used to have, for two minutes.
[A fix](late-input-passes-for-strays.md) had that gap begin a second after the stop.

**Fix.** That fix is undone, so a total that crosses within 10 s pages in time.

**Tests.** `stray_lines_are_no_gap_in_the_first_seconds_of_an_outage` and `late_strays_are_no_gap_in_the_first_seconds_of_an_outage`.

**Cost.** A page under a short window can again resolve early when traffic falls as it turns late or malformed.

**What that left.** After 10 s the strays are [most of the input](rejected-records-resolve-a-page.md), so the page of a total that crosses later still waits. `stray_lines_are_no_gap_later_in_an_outage` was expected to fail. These were weighed, and not built:

- The site could report the size of each gap, and the leader stand in for no more. That is the real fix, and changes the wire.
- The leader could go by the counts of late and rejected records that it already gets. But a full disk gives the same cause as rejected records, and records that are too old for only one rule are not counted as late.
- The site could report no gap for a run that is small beside its earlier input. But ten seconds of mostly late records are promised to give `late_records`.
- The leader could stand in for nothing. Then every refusal pages a low total falsely again.

**The later fix.** [Sources now say what they cover](../sources.md). That is the first of those options. The test is `stray_lines_in_an_outage_stand_for_no_more_records_than_they_are`.
