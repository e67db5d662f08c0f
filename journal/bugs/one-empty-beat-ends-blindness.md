# One beat with an empty window let a blind rule be SAFE

**Fixed.** It was seed 950063617.

Found by a sweep of the simulator.

**How it showed.** For a minute no record had the field in a rule's `by`. The rule had a window of 1 s and was grouped by region too, and the fleet took four records a second. It was SAFE for half a second.

**The cause.** A region stayed blind for 1 s after its last site had said that it had no such records, but sites say so only at beats, 1.5 s apart. So one beat with empty windows ended the doubt.
It began again only once every site of the region had spoken, which for an idle one is its next heartbeat. For a moment that held of every region at once.

**The fix.** The doubt lasts 2 s, and so outlasts one empty beat. A record with a key still ends it as soon as it is reported.

**The cost.** When such records stop and none with a key comes, SAFE comes a second later. The hold cannot be longer within the lease and 3 s that the guarantees allow for that.
After a longer lull a region's records count as having begun to lack the field, which may take a heartbeat to show.

**The test.** The plan `one-empty-beat-ends-blindness`.

**How it was attacked.** The longer hold is right for one set of sites. It did not help if the records [moved between regions](blindness-moves-between-regions.md), which is now fixed too.
