# `/readyz` was 200 while every status got 503

**Fixed.** Its reproduction is `ready_without_the_store`.

Found by the outside review of `010f926`.

**How it showed.** A standby lost etcd while all was calm. A load balancer went on sending to it.

**The cause.** Readiness asked only for a read lease that covers the copy. A status also needs a read of the store.

**The fix.** Each replica reads the store's head twice a second, and is not ready once the last read is 2 s old.

**The test.** `a_replica_that_cannot_read_the_store_is_not_ready`.

**The cost.** Two reads of etcd a second from each coordinator.
