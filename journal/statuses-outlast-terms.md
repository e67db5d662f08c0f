# A takeover restates no key

## The problem

A replica served only changes of the leader's own term. So a takeover stored one change for every key that fired, and its rule had no status until the last was stored.

## The rule

The kernel still judges every key that has a state. The publisher drops a key's first verdict if the stored change says the same. The other option was to start each watch from its stored status,
which would also save making the verdicts, but would have the kernel trust the store for what it has shown.

With 100,000 keys firing, `checks/mass_change.py` counts no change of a key at such a takeover. The rule had no status for 1.5, 1.8 and 2.3 s in three builds, against 3.1, 5.0 and 4.3 s at `1a9b12ab`, on four saturated cores.

## Restating had three jobs that nobody had written down

1. **It kept epochs rising when the store lost a change.** The first version (`04828428`) inherited unless the leader's own copy showed a loss. The plan `105126` broke it: a client had seen a key's later change, which the store and the new leader never had.
   Now a leader inherits only if it held the last leader's lease since etcd's last election, and has that lease's epoch. That is the test that a replica passes before each answer.
   It first went by the Raft term of the last read, and would have missed an election just before the claim.
2. **It made all replicas agree.** One that took in a lost recovery would call a firing key SAFE for good. A claim now names its author's last record, and a replica whose last was another reads the store afresh.
3. **It ended statuses that nobody watches.** A change whose key has no state would never be judged again. A leader that finds one restates everything.

## The limit

Every key is still restated after all coordinators restart, when etcd elects during the failover, and when the last leader never gave a lease.
Two of the three runs of the final build at 100,000 keys restated them all, on a machine with a load average near 100. Their logs were not kept, so which of those causes it was is not known.
