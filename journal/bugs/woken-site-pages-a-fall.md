# A site that woke from a pause paged a fall

**Fixed.** Found by a tester of the operator's tools, with `woken-site-pages-a-fall`. ff81bee6 has it too, but its page resolves after 0.5 s.

**How it showed.** A site that `scrape` feeds had 60% of steady traffic, and was paused for 8 s. As it woke, a low total and a fall against the past paged, in 3 of 4 runs.

**Cause.** The site learns of its gap only from its shipper, a moment after its first cut. The leader had dropped its stand-in at that cut, and took its drained sums for those from before the gap.

**Fix.** If a site reports a gap within a second of its return, its sums from before the absence stand in, as if it had returned with that gap. Neither rule paged in 4 of 4 runs.

**What failed.** Only passing over the drained sums left a keyed rule with no stand-in, since it hears of the gap before its next sums.
At first any restart counted as a return, so a site that crashed every second kept its healthy stand-in and hid its failure (`crash-loop-hides-a-failure`, by a tester of the fixes). Now only an absence that the leader has noticed does, since that renews the stand-in. The test is `a_site_in_a_crash_loop_does_not_hide_its_failure`.

**Test.** `a_paused_site_pages_no_low_total_although_it_learns_of_its_gap_only_after_its_return`.

**Cost.** A true fall at such a site waits as it does in any gap.

**What that left.** With `by`, a fall against the past still pages, after a restart too. The leader has no sums of a calm key under such a rule, so it has nothing to fill the gap with. `a_gap_pages_no_calm_key_for_a_fall_against_the_past` was expected to fail.

A quick restart just after the return still pages both rules, for 10 s. A tester of the fixes showed it in 5 of 5 runs, with `quick-restart-after-a-return-pages`: a kill 0.4 s after a pause of 8 s. 408d672c does the same, and with no kill nothing pages.
The unnoticed restart takes the place of the noticed return, so the drained sums replace the stand-in. The mend for crash loops (69ff8f64) brought that back, and was kept, since its bug lost pages.
`a_quick_restart_just_after_a_pause_pages_no_low_total` was expected to fail.

**The later fix.** [Sources now say what they cover](../sources.md). A woken site reports the hole in its first tick, and the backlog fills it. `a_quick_restart_just_after_a_pause_pages_no_low_total` passes.
A hole that no backlog fills is now [stretched over](../nine-rules.md), and `a_gap_pages_no_calm_key_for_a_fall_against_the_past` passes too.
