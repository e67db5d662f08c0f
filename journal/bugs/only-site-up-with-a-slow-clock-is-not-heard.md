# The only site that was up was not heard if its clock was slow

**Fixed.** Found while fixing [the same for a fast clock](only-site-up-with-a-fast-clock-never-pages.md), with that script and a clock two hours behind.

**How it showed.** At a cold start with one site of several up, the coordinator served no status, and the site's crossing was not paged until a second site started.

**Cause.** Nothing told a slow site from a fast coordinator, so the coordinator waited for a third clock.

**Fix.** The last time in the store is a third witness. If the site's guess is before it, the coordinator leads on its own time, and the site takes that as a guess that it can undo.
Otherwise both go by the site's, which is the earlier. No clock is set in either case, so the next node still decides.

A slow time could revive a maintenance that is over, and the rule would be SAFE over a dead site. So a maintenance then counts only if it lasts by both clocks. The term is above both, too.

**What was weighed.** Always leading on the later time [stores findings at future ticks](one-fast-coordinator-sets-a-rebooted-fleet.md) when that is the wrong one.

**Tests.** `a_coordinator_and_the_only_site_that_is_up_share_a_time_although_the_site_is_slow`. On real processes, `the_only_site_that_is_up_is_heard_and_loses_nothing_whichever_of_two_clocks_is_wrong`,
`the_only_site_that_is_up_is_heard_although_its_clock_is_before_the_stores_last_time` and `a_guess_that_may_be_slow_revives_no_maintenance`.

**Cost.** Cuts on the site's slow time cannot be audited once it is put right. If it is the coordinator that is fast, [a site on maintenance is called missing](presumed-time-ends-maintenance.md) until a second site is up,
where there used to be no status. Seed 182 of `--clocks` is late by a second for that.

**What is left.** While both go by the site's slow time, Alertmanager gets pages and tickets, but takes the watchdog for expired.
