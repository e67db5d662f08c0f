# A clock that NTP slewed quickly made a site missing, or moved the fleet's time

**Partly fixed.** Shown by `slewing_clock_makes_a_healthy_site_missing` and `slewing_leader_moves_the_fleets_time`. Found by a tester of the core.

**How it showed.** A wall clock that was 5 s behind was slewed at 83,333 parts per million. At a site, that made its rules UNCERTAIN for most of that minute. At the leader, it took the fleet's time 5 s ahead. No wrong SAFE was seen.

**Cause.** The fleet's time and the leases ran off `CLOCK_BOOTTIME`, which Linux slews along with the wall clock.

**Fix.** The steady clock, in the crate `net`, compares that with `CLOCK_MONOTONIC_RAW`. It keeps a difference of 500 parts per million beyond NTP's mean correction since boot, and any that is too fast for a slew, since that is sleep. It leaves out the rest. A site saves what it has left out, so that its next process goes on with the same clock.

**What was weighed.** Readings on every report come too late: a calm site gains 750 ms between two heartbeats. The raw clock alone has the crystal's drift, so healthy sites would wander to the edge of the 100 ms that are allowed, and a machine with a badly calibrated counter would be missing for good.

**Tests.** `a_clock_that_ntp_slews_as_fast_as_it_can_keeps_the_fleets_time`, which has moved to the steady clock and allows 40 ms where it allowed 300, and the two beside it. The scripts slew by a preloaded library. No real NTP daemon was run.

**Cost.** Three more readings of the kernel's clocks for each reading of the time.

**Soon after boot,** a slew raised the mean correction, and was left out only in part. The mean now counts only once it is within a tenth of the present correction. `a_slew_soon_after_boot_does_not_pass_for_a_bad_crystal` shows it.
So a crystal that is over 500 parts per million off is allowed for only once NTP has run for nine tenths of the uptime. A slew that has lasted as long looks just like it, and `a_slew_that_has_lasted_for_most_of_the_uptime_does_not_pass_for_a_bad_crystal` is expected to fail.

**The fleet tells the two apart** at a site. Only a slew takes a clock away from the fleet's time in the direction of the correction. So once a coordinator's reading has found a site ahead, its steady clock leaves out a lasting correction that speeds it up, and likewise if behind.
A wrong choice undoes itself, since the clock then errs the other way.

| Option | |
|---|---|
| Ask the kernel. chrony puts the offset that it has yet to slew into `esterror` | Exact, and it would serve the leader too. But `adjtimex` is not in `@system-service`, so the packaged units would kill the process |
| Learn a rate from two readings | It is wrong by as much again when the slew ends |
| **Choose between the raw rate and the corrected one, by the sign of the last error** | No threshold, and nothing changes on a sound clock |

We restarted one site of three on kernel clocks that a scratch build faked, and polled its rule for 100 s. No real NTP daemon was run.

| The site's clock since boot | Not SAFE before | Now |
|---|--:|--:|
| Slewed by +8.3% | 57 s, to the end | 4 s, all in the first 15 |
| Slewed by -8.3% | 0 | 0 |
| A crystal that NTP corrects by +2% | 0 | 0 |

**What is left.** Those first seconds, after each start of such a site. And a leader still follows its own slew, since it hears the sites' clocks only once a minute.
