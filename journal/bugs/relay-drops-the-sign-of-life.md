# A site whose disk hangs is not seen to run beside its clone

**Fixed.**

Found by a sweep of the simulator, and then taken up by the outside review of `010f926`.

**How it showed.** The plan `relay-drops-the-sign-of-life`: a site's disk hung, a clone of it started, and the leader heard the site only through a standby.
The leader did not notice that the two had run at once, and a cut named the wrong batches.

**Cause.** A process whose disk hangs seals no tick. Only the reading of its clock, which comes with the answer to a probe, shows that it is still running. A standby
relayed the report without that.

**Fix.** A relayed report carries the tick at which it was sent. This is new in wire version 6, and an older link leaves it out as before.

**Test.** The plan, which fails without the fix. `tests/wire` pins the bytes.

**Cost.** One bit in each relayed report, and a few bytes in those that have a reading.

**Review.** The plan passed under its own 12 timings, and failed under a much later one. That had [another cause](hung-site-is-seen-late-beside-its-clone.md), which is fixed too. It now passes under 1,500 timings.
