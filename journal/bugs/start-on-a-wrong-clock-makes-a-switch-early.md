# A start on a wrong clock makes a switch early, and wipes the charts

**Fixed.** Shown by `start_on_a_wrong_clock_makes_a_switch_early`. Found by the outside review of ff81bee6.

**How it showed.** A lone coordinator restarted an hour ahead, and heard its sites 2 s later. A switch that was five minutes off had been stored by then, and a calm rule paged. A day ahead, every chart was emptied for good.

**Cause.** It leads on a presumed time so that it can say UNCERTAIN, and both the switch and the ageing of charts took that time for true.

**Fix.** Neither happens until another node has confirmed the time. Saved charts are still served meanwhile.

**Test.** `a_lone_coordinator_that_starts_days_ahead_makes_no_switch_and_keeps_its_charts`.

**Cost.** A switch waits while a lone coordinator hears no site.

**The test's own race.** It once failed in CI before its fault, while it waited 30 s for estimates that span 10 s. A new fleet pushes for about 20 s, and a chart gets no estimate while its exact points are fresh. So the test mostly passed on one stray estimate from the start. It now counts points of both kinds, and requires all that are older than two saves, and at least three, to outlive the restart, where it required one. These are mostly exact points, and in some runs none is an estimate. It fails if the charts do not wait for a confirmed time.
