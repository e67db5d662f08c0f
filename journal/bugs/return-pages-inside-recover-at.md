# Under `recover_at`, a healthy site's return can page a second time

**Fixed.** In [the incident machine](../incidents.md) only a crossing of the limit itself opens a new incident. The test is `a_bystanders_return_pages_nobody_while_only_recover_at_keeps_the_incident_open`.

The rest of this page is from before that.

Found by a tester of the core, on real processes. `010f926` has it too.

**How it shows.** A rule had `above = 50` and `recover_at = 20`. It fired, a healthy site went missing, and the partial finding turned back. When that site returned, the whole value was 20.8, so the rule was FIRING still.
On-call got a `SafezonePartialFinding` that said "no longer above 50", although nothing had crossed again.

**The cause.** The pager takes any finding after a turn for a new incident if its value is beyond `recover_at`.

**Why the pager alone could not fix it.** The pager could leave that page out, and that was not built. The status would then stay FIRING with no further change, so a true crossing afterward would page nobody.
That is the trap of [the same page under `keep_firing_for`](turn-then-return-pages-falsely.md), and a lost page is worse than this one.
The leader would have to publish a change when such a value crosses the limit again, or judge by the limit itself after a turn. Either changes how statuses are decided, and what the checker must expect.
