# A stream that resumed from an epoch ahead of the store looked live, and gave no change

**Fixed.**

Found by a tester of the clients and connectors, on real processes. `010f926` has it too.

**How it showed.** A fleet whose clocks had been an hour ahead was stopped, emptied and started on the right time, as [the remedy for wrong clocks](../../docs/internals/time.md) says.
A `safezone watch` that ran throughout said that it was in contact again, and went on showing SAFE while the rule fired. A mistyped `--after` did the same.

**The cause.** An epoch beyond a replica's copy was taken to mean that the replica lags. Nothing checked that, so the stream sent comments and skipped every change until the epochs had caught up.

**The fix.** A replica that has not reached the epoch first waits until its copy holds all that the store has committed. No replica serves an epoch before it is committed,
so one that is still ahead then is lost or made up, and gets 410. The wait needs no read lease, so it also works while no coordinator leads.

**The test.** `a_stream_from_an_epoch_that_the_store_has_not_reached_gets_410`, which fails without the fix.

**What it cost.** One read of the store, only for a client that is ahead of its replica. If that replica cannot read the store in time, as while etcd elects, the client gets 503 and asks again, where it used to get a silent stream.
