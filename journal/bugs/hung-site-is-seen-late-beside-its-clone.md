# For a moment, a cut trusts the wrong one of two processes of a site

**Fixed.**

Found by a reviewer who tried to break the fix for [a relay that dropped the sign of life](relay-drops-the-sign-of-life.md), in the simulator.

**How it showed.** The plan `hung-site-is-seen-late-beside-its-clone`, which is timing 138 of `relay-drops-the-sign-of-life` and the first that still failed after [that fix](relay-drops-the-sign-of-life.md). A site's disk hangs, a clone
of it starts, the leader's links to the sites are cut one way, and 1% of packets are lost. A rule is FIRING for 0.3 s on a cut that lacks some of that site's batches, and is then UNCERTAIN for the duplicate.

**Cause.** The clone was believed, as the site's answer to a probe was held up. The site then answered, 0.4 s after the clone's start. Two processes count as duplicates only from 0.5 s on, so the leader took that
for the last words of a process that had been replaced, and probed no more. A process whose disk hangs speaks only when it is asked, and this one was next heard four seconds later.

**Fix.** If a replaced process is heard from after its successor's start, the site is probed for 2.8 s more, as it is for any process that is not believed. The next answer shows the duplicate.

**Test.** The plan, which fails without the fix. `relay-drops-the-sign-of-life` now passes under 1,500 timings.

**Cost.** About eight probes in that case. After an ordinary restart, the old process's last words are from before the new one's start.
