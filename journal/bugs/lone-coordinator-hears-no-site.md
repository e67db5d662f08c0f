# A lone coordinator that heard no site answered 503, and its pages lapsed

**Fixed.** This covers `lone_coordinator_hears_no_site` and the plan `checker-lone-start-beside-a-hung-disk`.

Found by the outside review of `010f926`.

**How it showed.** A lone coordinator restarted on its own disk while no site could reach it. It answered 503, raised no ticket, and stopped repeating an open page.

**The cause.** A term is served only once the fleet's time is known, and only other nodes could tell that.

**The fix.** After a second of hearing nobody, a lone coordinator goes by its wall clock, if that is after the last term and the last mark in its store, and within a year
of them. It tells that time to nobody. If sites later show it to be wrong, it begins a new term. The simulator's excuse now covers only the starts at which the store
has no mark or the clock is outside those bounds, where nothing can say which epochs would rise.

**The tests.** `a_lone_coordinator_that_hears_nobody_goes_by_a_wall_clock_that_its_store_makes_likely` and `a_lone_coordinator_that_restarts_and_hears_no_site_says_uncertain`.

**The cost.** A wall clock that is ahead at such a start puts all later terms ahead of the time by as much. Until the time has caught up, only the store and the sites keep epochs rising.

**Review.** With no mark in the store, or a clock that is behind it, nothing says which epochs would rise, and 503 is right. A clock that is a year ahead would let them rise,
so that case is no exception, and was [mended later](lone-coordinator-a-year-ahead.md).
