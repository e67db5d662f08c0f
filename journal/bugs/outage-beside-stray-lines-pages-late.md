# An outage pages late, or not at all, if stray lines go on

**Open.** Found by a tester of the fixes, with `outage-beside-strays`. ff81bee6 pages in time, so this is a cost of [the fix for pages during a refusal](stopped-scrape-raises-a-page.md).

**How it shows.** A log has 1,000 requests a second, and two lines a second that are late or are no records. The requests stop for 60 s, and those lines go on.
`count()` over 60 s, below 60% of the usual, is FIRING and pages nobody. The tickets `SafezoneSiteFaulty` and `SafezoneInputStopped` open, 17 s and 32 s after the stop. With no such lines it pages in time.

**Cause.** Once the good input has left its last 10 s, the site turns most of its input away, and reports a gap. A gap has no size, so the leader takes the site to have refused all that it used to have, for two minutes.

**What was weighed.** Nothing was built, for lack of time.

- The site could report how many records it has refused, and the leader stand in for no more. That is the real fix, and changes the wire.
- The site could report no gap for a run that is small beside its earlier input. But ten seconds of mostly late records are promised to give `late_records`.
- The leader could stand in for nothing. Then every refusal pages a low total falsely again.

**Test.** None of its own, since it needs a site and a leader together. `an_outage_that_takes_one_sites_source_down_pages_by_its_deadline` is expected to fail for the same wait.
