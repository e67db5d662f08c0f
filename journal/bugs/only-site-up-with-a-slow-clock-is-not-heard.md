# The only site that is up is not heard if its clock is slow

**Open.** Found while fixing [the same for a fast clock](only-site-up-with-a-fast-clock-never-pages.md), with that script and a clock two hours behind.

**How it shows.** At a cold start with one site of several up, the coordinator serves no status, and the site's crossing is not paged until a second site starts. It then is, with all its records. ff81bee6 lost them.

**Cause.** Nothing tells a slow site from a fast coordinator, so the coordinator waits for a third clock.

**What was weighed.** No code was changed for it. To lead on the later time is what [stored findings at future ticks](one-fast-coordinator-sets-a-rebooted-fleet.md) when that time was the wrong one. The earlier time is mostly before the store's last, so nothing could be stored under it.

**Test.** `a_coordinator_and_the_only_site_that_is_up_share_a_time_although_the_site_is_slow` is expected to fail.
