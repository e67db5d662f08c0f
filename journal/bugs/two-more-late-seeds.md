# Two more seeds are late when the leader is lost beside a hostile site

**Fixed.** In 960098969 the hostile site ended a lone coordinator's first term after 0.7 s, and the second gave that site a whole deadline again. A coordinator that stands again now carries such waits over,
and leaves a site at least 0.7 s. Both plans pass under 300 timings. 960086339 was not traced, so another change may have mended it.

## As it was found

They are shrunk but not traced, and no fix has been tried. `e27d5a00` has both too.

Found by a sweep of the simulator.

**How they show.** In each, the leader is killed while a site names terms that are far too high.

- In seed 960098969, clients held SAFE for 176 ms longer than they may after a site's lease had ended. In the shrunk plan that is 64 ms.
- In seed 960086339, a keyed rule that had just been edited said `too_many_groups` for 0.7 s too long. In the shrunk plan that is 2.1 s.

**The tests.** The plans `960098969` and `960086339` are marked as known failures for lateness.
