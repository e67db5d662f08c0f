# A paused standby kept a hole in its charts

**Fixed.** Found by the outside review of ff81bee6. Its script is `paused_standby_keeps_a_hole_in_its_charts`.

**How it showed.** After a pause of 8 s, its chart lacked a whole incident.

**Cause.** It read the store again only after a gap of 10 s, and then before the leader had saved the gap's end.

**Fix.** After any gap of over a second, it reads the minutes around it until the leader has had time to save them. It does that before each save of its own.

**Test.** `a_standby_fills_the_hole_that_a_short_pause_leaves_in_its_chart`.

**Cost and limits.** A few reads of the store after each failover.
