# A client gets a stored change late

**Fixed.** The simulator's client did not do what the API's reference asks of a client. These came from 5,000 fresh seeds.

Found by a sweep of the simulator.

- `client-hears-late-after-the-majority-returns` and `client-hears-late-beside-a-hostile-site`, each under about one timing in 40. No replica can stream until a majority is back, so a client goes round them.
  The new leader stores a change 0.75 s before its deadline, while the client has just begun to wait a second for the replica that has no power. No coordinator can help that client.
  The product's own, in `safezone watch`, did the same for 1.2 s. It now asks the next replica as well after 0.25 s, and leaves a silent stream after 0.8 s, and [the API's reference](../../docs/reference/api.md#events) tells others to.
  `a_silent_replica_does_not_keep_a_stream_from_the_next` fails without that. The simulator's client now also moves on from a replica that has not opened its stream in 0.25 s.
  It still waits a whole second on one that has, which is longer than the product's. Both plans pass under 300 timings.
  Two other plans that looked alike had [another cause](leader-loses-the-store-beside-a-paused-standby.md), which is fixed.
- The key that was in doubt after late records was [the checker's mistake](checker-sees-a-dip-between-two-looks.md).
