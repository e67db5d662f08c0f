# The dashboard's strip was once measured as green over an outage

**Open.** It has no test of its own, and its cause is likely but not confirmed.

**How it showed.** At `496c8e73`, the reproduction of [an outage that was painted green](bug-dashboard-paints-outage-safe.md) failed in a run of all 87 reproductions, which the other 86 passed. It found a SAFE stretch over the middle of the outage,
although the page's "SAFE since" was right. It was not run again.

**The likely cause.** The chart is first drawn before its width is known. Its plot is then one pixel wide, and so is every stretch, so a measurement of that frame finds each stretch covering everything.
The coordinator seems not to be at fault: after each of 16 restarts, its first answer to `GET /v1/rules` listed the outage.

**What is left to do.** `Chart` in `web/rule/chart.js` should draw nothing until it has a width. No fix has been tried.
