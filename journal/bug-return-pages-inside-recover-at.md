# Under `recover_at`, a healthy site's return can page a second time

**Open.**

Found by a tester of the core, on real processes. `010f926` has it too.

**How it shows.** A rule had `above = 50` and `recover_at = 20`. It fired, a healthy site went missing, and the partial finding turned back. When that site returned, the whole value was 20.8, so the rule was FIRING still.
On-call got a `SafezonePartialFinding` that said "no longer above 50", although nothing had crossed again.

**The cause.** The pager takes any finding after a turn for a new incident if its value is beyond `recover_at`.

**Why it is not fixed.** The pager could leave that page out, and that was not built. The status would then stay FIRING with no further change, so a true crossing afterward would page nobody.
That is the trap of [the same page under `keep_firing_for`](bug-turn-then-return-pages-falsely.md), and a lost page is worse than this one.
The leader would have to publish a change when such a value crosses the limit again, or judge by the limit itself after a turn. Either changes how statuses are decided, and what the checker must expect.

**The test.** `a_healthy_sites_return_pages_nobody_while_only_recover_at_holds_the_alert` is expected to fail.
