# A lone coordinator's fast clock ends a maintenance for a moment

**A stated bias.** The simulator found it at e110ca23, with seed 73 of `--clocks`.

**How it shows.** A lone coordinator reboots 97 days ahead, and leads by that time. Until it hears a site it calls all five missing, where one is on maintenance. The status is UNCERTAIN either way, and names one site too many for 0.7 s.
The first site's reading puts the time right within 50 ms, and the maintenance is still in the store.

**Why it has no fix.** A coordinator with a right clock that was down for 97 days has the same store, the same clock and no message. It must name that site as missing.
To keep every maintenance going until a site is heard would be wrong for that one, for as long as all sites are down. To give no status would break the promise of UNCERTAIN.

**Test.** The plan `presumed-time-ends-maintenance` is expected to fail, and does under 1 of its 12 timings.

Seed 182 is the same for 1 s, with most sites down. The first site has put the time right, but while the coordinator's own clock may be the true one, a maintenance that may be over excuses nobody. The plan `182-clocks` is expected to be late.
