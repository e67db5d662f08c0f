# A change is late if the leader loses a store that is slow

**Open** for a leader that still reaches a member with no quorum. While a write waits for a slow store, the coordinator asks every member for the list of members, which etcd answers from memory. If none answers within 250 ms, the store's delay counts as 0,
and the leader falls silent as soon as it would under a quick store. A stale read was not used, since we expect it to wait for etcd's sync too. `a_leader_that_loses_a_slow_store_falls_silent_in_time` now shows that in the client of etcd.
A leader that reaches only its own member, which has lost its quorum, still waits the longer time. The trial below was not run again.
`a_member_that_has_lost_its_quorum_is_not_taken_for_a_slow_store` is expected to fail. Asking for a majority of answers was weighed and not built: a leader that reaches only one member of a slow but sound cluster would then resign at every commit. There was no time to try etcd's `hasleader` header.

## As it was found

It is late, and not wrong. It is the cost of [the fix for a slow disk under etcd](slow-etcd-disk-stops-statuses.md).

Found by the outside check in `checks/`.

**How it shows.** In the trial `leader-without-etcd` of `checks/operations.py`, with seed 5400, the machine's syncs took 100 to 205 ms. The leader was cut off from etcd 1.1 s after a key recovered.
That reached the stream 136 ms late, and the webhook and Alertmanager about as late.

**The cause.** The recovery waited 1.3 s for its beat. A standby claimed a term 1.4 s after that beat, and needed 0.4 s more for the first cut of the keys. With a quick store it claims after about 0.8 s.
The logs do not give the store's delay, but 0.3 s would explain the rest: a leader allows a commit twice that much longer before it falls silent.

**What was tried.** A fixed limit is what there was before. It takes every slow commit for a lost store, and left gaps of 21 s between statuses. Until the commit is overdue, the leader sees the same in both cases.
A second, quick probe of etcd that needs no disk could tell them apart. That has not been built.

**The test.** `a_leader_that_loses_a_slow_store_falls_silent_in_time` is expected to fail.
