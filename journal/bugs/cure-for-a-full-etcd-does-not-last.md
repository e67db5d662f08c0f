# The cure for a full etcd freed nothing

**Fixed.**

**Found by** the outside review of ff81bee6, with `cure_for_a_full_etcd_does_not_last`.

**How it showed.** After `defrag` and `alarm disarm` the database was as large as before, and the alarm returned with the next large write.

**Cause.** Only a leader deleted old records and compacted, and a full etcd has no leader, since a claim is a write. A full etcd 3.4 also rejects a transaction that only deletes.

**Fix.** A coordinator whose write is rejected sweeps, whether or not it leads, and deletes key by key if the transaction is rejected. The guide defragments every member.

**Test.** `a_full_etcd_is_swept_although_nobody_can_lead`.

**Cost.** A listing of the keys every 2 s while etcd is full.
