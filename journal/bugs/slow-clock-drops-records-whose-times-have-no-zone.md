# A slow clock drops records whose times have no zone

**Fixed.** Shown by `slow_clock_drops_records_whose_times_have_no_zone`. Found by the outside review of ff81bee6.

**How it showed.** A site whose wall clock was 15 minutes behind counted every fresh record as late, for lying in the future.

**Cause.** The earlier of the wall clock and the fleet's time stood for both. That is lenient about age, and strict about the future.

**Fix.** A record is checked by each clock, and is late only if it is late by both. That also goes for the choice within a zone's repeated hour.

**Test.** `a_time_without_a_zone_is_fresh_if_it_is_so_by_either_clock`.

**Cost.** A late record is checked twice.
