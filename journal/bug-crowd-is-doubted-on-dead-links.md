# A keyed rule is UNCERTAIN for a moment when the leader loses its direct links as a site is added

**Open.** It is shrunk but not traced, and no fix has been tried.

Found by a sweep of the simulator.

**How it shows.** In seed 950424199 the leader is cut off from all eight sites, which the standbys still reach, just as a site is added. A standby then restarts. A rule with hundreds of keys is UNCERTAIN with `missing_sites` for up to 0.5 s too long.

**The likely cause.** The plan passes at `1551cbac` and fails from `6ffdd712` on. So it is probably a cost of [the bound on repeated orders](bug-repeated-orders-jam-a-narrow-line.md), which came between them and mended a delay of 12 s.

**The test.** The plan `crowd-is-doubted-when-the-leader-loses-its-direct-links` is marked as a known failure.
