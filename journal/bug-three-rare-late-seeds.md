# A client gets a stored change late, and a key is in doubt for a second too long

**Open.** These came from 5,000 fresh seeds, and each also fails without the latest fixes. The plans are known failures for lateness only.

- `client-hears-late-after-the-majority-returns` and `client-hears-late-beside-a-hostile-site`, each under about one timing in 40. No replica can stream until a majority is back, so a client goes round them.
  The new leader stores a change 0.75 s before its deadline, while the client has just begun to wait a second for the replica that has no power. No coordinator can help that client.
  The product's own, in `safezone watch`, did the same for 1.2 s. It now asks the next replica as well after 0.25 s, and leaves a silent stream after 0.8 s, and [the API's reference](../docs/reference/api.md#events) tells others to.
  `a_silent_replica_does_not_keep_a_stream_from_the_next` fails without that. The simulator's client is unchanged, so these plans keep their marks.
  Two other plans that looked alike had [another cause](bug-leader-loses-the-store-beside-a-paused-standby.md), which is fixed.
- `key-is-doubted-after-late-records-too-long`. A key of a rule with `for = "20s"` fired while its site turned records away, and is UNCERTAIN until it fires again, as the guarantees allow. The checker expects an answer a second sooner.
  It ends that allowance at any dip of the value, also at one between two looks, which does not restart a wait. So the mistake may be the checker's.
