# A finding can be late if the majority returns with a coordinator that cannot read the store

**Open**, as one of [the failovers that take over 3 s](failovers-that-take-over-3-s.md). Only the promise was changed. A coordinator that cannot read the store cannot tell whether it has helped to begin a term, so it must outwait any leader of an older one before it votes.
[The guarantees](../../docs/reference/edge-cases.md#when-an-answer-may-be-late) now count it toward the majority only after those 2 s, and the simulator tells the checker so. Both plans pass under 300 timings.

## As it was found

It is late, and not wrong. No fix has been tried.

Found by a sweep of the simulator.

**How it shows.** In seed 950060243 one coordinator is isolated for good. A second restarts while it is cut off from the store, which gives the third a majority again. That one claims a term 2.4 s later.
A clone of a site starts just then and holds up the first cut for 0.7 s, so a partial finding comes 167 ms after its deadline.

**The cause.** A coordinator that cannot read the store votes only after 2 s, since it may have helped to begin a term that it has forgotten. That leaves 1 s for the election and the first cut.

**What could fix it.** The wait is as long as a leader may go on without its majority, and half a second more. Shortening it needs that to be shorter too, and a sweep to show that epochs still rise.
Taking away only the half second should make this plan pass, and would fix nothing: 1.5 s, the election's 0.4 s and the 1.4 s for which a cut may wait are still over 3 s.

**The test.** The plan `restart-without-the-store-delays-the-majority` is a known failure.

So is `restart-without-the-store-delays-a-missing-site`, from seed 951000925. There the term is claimed 2.2 s after the restart, and its leader gives a site that is cut off a cut's deadline to answer. UNCERTAIN is then 0.7 s late.
