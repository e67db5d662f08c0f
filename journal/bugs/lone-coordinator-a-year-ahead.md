# A lone coordinator whose clock was a year ahead answered 503 until it heard a site

**Fixed.** It was what was left of [the lone coordinator that heard no site](lone-coordinator-hears-no-site.md).

Found by a reviewer who tried to break the fix for [a lone coordinator that hears no site](lone-coordinator-hears-no-site.md).

**How it showed.** The coordinator started with a wall clock that was over a year past the last time in its store, and no site could reach it. It answered 503 in place of UNCERTAIN, and repeated no open page.

**The cause.** It declined to go by such a clock, although epochs would rise. A term is named after the time, and can never be taken back, so every later term would be years ahead too.

**The fix.** It goes by any wall clock that is not behind its store. Only one that is past the year 2200 would leave too few terms, and the coordinator then takes the time to be a year past its store's.
To do that for every clock that is over a year ahead was rejected: the clock may be right and the store an old backup, and epochs would then go backward.

**The tests.** `a_lone_coordinator_that_hears_nobody_serves_although_its_clock_is_years_ahead` and `a_lone_coordinator_whose_clock_is_centuries_ahead_leaves_room_for_later_terms`. The simulator no longer excuses these starts.

**The cost.** As for a clock that is days ahead, all later terms are ahead of the time by as much. Until the time has caught up, only the store and the sites keep epochs rising, and a later start must hear a site before it serves.

**Review.** With a clock past the year 2200, each start put the term a further year ahead, so some 230 starts would have used up the terms that sites are believed about. The year is now counted from the store's last word of a site
(`a_lone_coordinator_whose_clock_is_centuries_ahead_does_not_add_a_year_with_every_start`). A term is always above the store's and above any that a site is believed to have followed, so no step of the clock takes an epoch back
unless the store has gone back too. The simulator's change only removes an excuse.
