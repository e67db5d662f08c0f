# A clock that NTP slews quickly makes a site missing, or moves the fleet's time

**Open.** Shown by `slewing_clock_makes_a_healthy_site_missing` and `slewing_leader_moves_the_fleets_time`. Found by a tester of the core.

**How it shows.** A wall clock that is 5 s behind is slewed at 83,333 parts per million, which speeds up the steady clock too. At a site, that makes its rules UNCERTAIN for most of that minute. At the leader, it takes the fleet's time 5 s ahead. No wrong SAFE was seen.

**Cause.** The fleet's time runs off the steady clock, and readings come once a minute. A report that is over 300 ms ahead is refused.

**What was weighed.** No code was changed. Readings on every report come too late: a calm site gains 750 ms between two heartbeats. A node could measure the slew itself, against `CLOCK_MONOTONIC_RAW`, and leave it out of the fleet's time. That would mend both cases, and needs a machine whose clock may really be slewed to test it.

**Test.** `a_clock_that_ntp_slews_as_fast_as_it_can_keeps_the_fleets_time` is expected to fail.
