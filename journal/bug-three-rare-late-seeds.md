# A client gets a stored change late, and a key is in doubt for a second too long

**Open.** These came from 5,000 fresh seeds, and each also fails without the latest fixes. The plans are known failures for lateness only. No fix was tried.

- `client-hears-late-after-the-majority-returns` and `client-hears-late-after-the-leader-loses-the-store`. The new leader stores the change 1 s and 0.7 s before its deadline, and a client has it 27 and 266 ms after the deadline.
  So the time is lost on the way to the client. Probably its stream is on the coordinator that has no power or no store, and it takes a second to move.
- `client-hears-late-beside-a-hostile-site` and `client-hears-late-beside-a-mute-standby` came from 4,000 more (seeds 910000748 and 910003216), and are alike. The change is stored 0.7 s before its deadline, and a client has it up to 0.26 s after.
  Both fail at 928f132 too.
- `key-is-doubted-after-late-records-too-long`. A key of a rule with `for = "20s"` fired while its site turned records away, and is UNCERTAIN until it fires again, as the guarantees allow. The checker expects an answer a second sooner.
  It ends that allowance at any dip of the value, also at one between two looks, which does not restart a wait. So the mistake may be the checker's.
