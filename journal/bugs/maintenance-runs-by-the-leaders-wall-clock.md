# A maintenance runs by the leader's wall clock

**Fixed.** Shown by `maintenance_runs_by_the_leaders_wall_clock`. Found by the outside review of ff81bee6.

**How it showed.** With the leader an hour ahead, 5 s of maintenance kept a rule SAFE over a dead site for an hour. An hour behind, it excused nothing.

**Cause.** The driver handed the API's calls a reading of the machine's clocks, and they took it for the fleet's time. The same reading dated edits of the fleet and planned switches.

**Fix.** The driver hands out only the fleet's time, so no call can see the wall clock.

**Test.** `a_maintenance_lasts_as_long_as_was_asked_whatever_the_leaders_wall_clock_says`.

**Cost.** None.

**Not done.** Inside `protocol`, a reading of the machine's clocks still has the same type as the fleet's time.
