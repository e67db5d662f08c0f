# 100,000 sites, on paper

Traffic for each site is the same at 800 and at 10,000. The leader is what would give way. Scaled up from 10,000, it needs 2 cores on average
and 2 GiB, which is easy. But all sites answer a cut at the same beat. The worst second already takes up to 1.2 cores, and ten times that on one
state machine would not fit the 300 ms that a failover has for its first cut. A cut of 100,000 sites would also outgrow one etcd transaction.

So put a **relay** in front of each 1,000 sites. To its sites it is a leader, and to the real leader it is a site whose sums are theirs added up:

- The argument nests. φ is concave and homogeneous, so a relay's sites' floors add up to a floor for the relay. It holds a share for their bases,
  and absorbs their rebalances, so the leader sees a fleet of 100.
- A cut names each relay's total and a digest of its list of sites, which the relay stores and serves.
- A relay's heartbeat carries its oldest site's lease, so promise 4 holds.
- The extra hop must come out of the 3 s. With relays beside their sites it is about 50 ms each way, which takes the 200 ms that
  [the budget](../docs/reference/edge-cases.md#the-worst-case) has to spare. Otherwise the beat shortens, and a hover costs that much more.
- Each site links to two relays, since losing one must cost no more than losing a coordinator. That needs the most new design.

None of this is built.
