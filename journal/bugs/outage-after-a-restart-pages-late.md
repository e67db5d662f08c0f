# An outage just after a restart pages late

**Fixed.** Found by a tester of the operator's tools, with `outage-after-a-restart-pages-late`. ff81bee6 pages falsely at the restart itself.

**How it shows.** A site that `scrape` feeds restarts for 10 s, and then its traffic stops. Under a window of 30 s, a `below` total pages after 26.5 s, where it takes 4.9 s with no restart.

**Cause.** A site learns of a gap only after it has begun, so the leader takes a gap to be twice as long as the site says. A gap of a third of the window then makes up for two thirds of the site's total.

**What was left to try.** A margin of fixed length in place of that factor. It must cover each cause's own delay, or restarts page falsely again. It was not tried.

**Test.** `an_outage_that_an_ended_gap_cannot_explain_pages_by_its_deadline` was expected to fail.

**The later fix.** [Sources now say what they cover](../sources.md). A hole has exact ends, so the factor is gone, and that test passes.
