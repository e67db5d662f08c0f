# A lone coordinator that started on a wrong clock was late with its first statuses

**Fixed.**

Found by a sweep of the simulator, and then taken up by the outside review of `010f926`.

**How it showed.** It started with a clock that was 51 s ahead, beside a paused site. Its partial findings came 0.1 s late. Once that was mended, those of a rule with `for` were still up to 38 ms late under a few timings.

**The cause.** Setting the clock begins a new term, which gave the paused site a whole deadline to answer all over again. That term also took the site to be missing only from its own start, so a partial finding's wait
could not begin at the beat just before it.

**The fix.** Once a lone coordinator has run for a cut's deadline, a new term gives a site that it has never heard, and has no link to, only the time for one question. Before then it gives no longer than the first term would have. Such a site counts as missing from when the first term could begin.

**The tests.** The plans `lone-coordinator-on-a-wrong-clock-is-late` and `90101906`.

**The cost.** None that was measured.
