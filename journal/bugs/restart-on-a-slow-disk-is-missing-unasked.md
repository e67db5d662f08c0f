# A site that restarted on a slow disk was called missing without being asked

**Fixed.** Found by a sweep of the simulator at 408d672c, with seed 9910000049.

**How it showed.** A site restarted, and its disk hung for 1.3 s just as it confirmed the leader's plan. Five seconds later, when all had long been well, its rules were UNCERTAIN for 0.4 s.

**Cause.** The leader probes a site whose heartbeat is overdue, which is shortly before its lease ends. The new process's first report named a later heartbeat, and the leader took that date,
although a process that follows no plan renews no lease. Its confirmation then came too late to renew it either. So the lease ended before the heartbeat was due.

**Fix.** Only a report that renews the lease puts the next heartbeat off. A restart no longer clears its date either.

**Tests.** `a_restarted_site_whose_confirmation_came_late_is_probed_before_its_lease_ends`, and the plan `restart-on-a-slow-disk-is-missing-unasked`. The plan fails before the fix, and so do 12 of 150 variations of it. None does after it. It was not shown on real processes.

**Cost.** One more probe, in that case alone.
