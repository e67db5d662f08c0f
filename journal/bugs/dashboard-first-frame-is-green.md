# The dashboard's strip was once measured as green over an outage

**Fixed.**

**How it showed.** At `496c8e73`, the reproduction of [an outage that was painted green](dashboard-paints-outage-safe.md) failed in a run of all 87 reproductions, which the other 86 passed. It found a SAFE stretch over the middle of the outage,
although the page's "SAFE since" was right.

Found by a run of the saved reproductions, on real processes.

**The cause.** The chart is first drawn before its width is known. Its plot is then one pixel wide, and so is every stretch, so a measurement of that frame finds each stretch covering everything.
With the browser's report of the width held back for a second, the reproduction failed in the same way in three runs of three. That frame is clipped to no width, so nobody could see it.
The coordinator was not at fault: after each of 16 restarts, its first answer to `GET /v1/rules` listed the outage.

**The fix.** `Chart` in `web/rule/chart.js` draws no status until it has a width. The reproduction passes, also with the width held back.

**The test.** `the_chart_draws_no_status_before_it_knows_its_width` holds the width back. A first version only watched the page load, and could pass without the fix, probably when the width came before the history.

**What it cost.** Nothing.
