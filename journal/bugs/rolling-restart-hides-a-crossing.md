# A rolling restart hid a crossing for as long as it lasted

**Fixed.** Found by the outside review of ff81bee6, as `rolling_restart_hides_a_crossing` and `at_size`.

**How it showed.** While two sites a second were stopped, and started again 4 s later, an entropy was far across for 22 s and never paged. With 16 of 800 sites a second,
rules over 30,000 customers had no status for 33 to 41 s.

**Cause.** Five things each assumed that the sites would stay as they were for a moment.

1. A cut needed every site that was present when it ended. It waited 1.4 s for a site that had stopped, another returned meanwhile, and it was dropped.
2. Each return began a keyed round again, and gave every other site a new deadline.
3. Each site that left opened the keys that it had lent for. The step that asked for those waited for the next site to leave.
4. A wait started only at a tick at which the alert had its present sites. A site is missed after the tick of the cut that waited for it, so no wait started.
5. A waiting rule without keys looked back again at each beat, and its earlier cuts then waited for the later one.

**Fix.** A cut's sites are fixed as its tick ends, and one that returns later is judged as still away (`monitor/scope/latecomers.rs`). That holds for sites on maintenance too.
A round makes up for departures once (`ledger/departures.rs`). Changes in a row put a wait off once (`monitor/turnover.rs`). A look back that is under way is not extended.
Within a lease of one site's loss, no cut waits for another whose link has been closed for 0.7 s, so that statuses last from one round to the next.

**Tests.** `sim::tests::rolling` restarts, pauses and excuses 48 sites in turn, under six kinds of rule, and wants one page and its resolution. `safezone-lab sim --rolling` draws such fleets.

**Cost.** While other sites are away, one that returns counts for a keyed rule only from the next judged tick: up to 1.5 s later, or 9 s under a long `for`.
In a rolling restart, a site that is down for 0.7 to 1.4 s may now be missed. Sites that are paused in turn close no link, so each step still waits 1.4 s, and a page took up to 7 s in the test.

**What failed.**

- Asking a returning site for the cut that is under way was not built: at 16 returns a second some answer is always on its way, and a site that was down has no sums for an old tick.
- At first the last site to return always joined at once. Under a long `for` all were back between two waves, so the round still began again and again.
- A round that was late once stayed late, since each gave the next sites to leave a whole deadline from its opening. Paused sites then had no tables for its tick, and 18 rounds in a row were void.
