# Each coordinator left one more watch open at each member of etcd every 10 s

**Fixed.**

Found by a reviewer who [attacked the fixes for tokens, disks, links and readers](../attacks-on-the-edge.md).

**How it showed.** After a member of etcd was revoked, the coordinators' connections to it carried nothing more, but never closed. Looking for why showed that in a calm fleet `etcd_debugging_mvcc_watcher_total`
rose by three in every 10 s at each member, without end. That is 26,000 a day, and etcd sends every write to each of them.

**Cause.** A watch that has been silent for 5 s is replaced, and a calm leader writes only every 10 s. Dropping the old watch's response did not end the call, because HTTP/2 keeps a call open while its request has not ended,
and a watch's request never did.

**Fix.** The request ends when the watch is dropped.

**Test.** `a_watch_that_is_replaced_ends_in_etcd_too`, on real members.

**Cost.** None.

**Review.** By reading, the guard lives as long as the watch is read, and is dropped on every way out, also when the call times out before it has begun.
