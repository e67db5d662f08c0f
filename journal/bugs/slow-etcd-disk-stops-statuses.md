# A slow disk under etcd stopped statuses

**Fixed.**

Found by the outside check in `checks/`.

**How it showed.** While a machine's syncs took 100 to 360 ms, every replica answered 503 for 4 to 12 s, and pages were up to 8 s late. With 190 ms added to each of etcd's syncs,
the longest gap between answers was 21 to 25 s of the 25, against 6 to 9 s for the last release.

**The cause.** On such a disk a write takes 0.5 to 1 s, and a read 0.4 s. Every fixed limit took that for a lost store, and each answer to that made more writes.

- After 300 ms the leader fell silent. The standbys then claimed a term about once a second, and claims that they had withdrawn landed later and deposed it.
- A write was sent again every 20 ms until it was answered, and etcd had to sync each attempt.
- While a page waited for the store, the leader made commits to test it, so there was always one that stalled. This was new since the last release.
- A status gave its read 250 ms. A page needed a read that began under 250 ms ago, so it waited out its 5 s, and the leader then asked the standbys about the receiver.

**The fix.** Each replica measures [the store's delay](../../crates/coordinator/src/store/etcd/delay.rs), and all of those limits follow it. It is 0 until two answers that did not overlap were slow within 5 s, so one election puts off no takeover.
One quick write ends it, and it is at most 700 ms. While it lasts, reads of the head overlap, so that nobody waits for two. The longest gap is now under 1 s, and no term begins.

**What failed.** Writing fewer notes left the gap over 21 s. Longer limits alone kept the leader, but left gaps of 3 to 8 s until the repeated writes were stopped.

**The test.** `a_store_is_slow_from_its_second_slow_answer_until_a_quick_write_or_a_lull`, `a_commit_is_not_stalled_while_it_takes_no_longer_than_a_slow_store_explains`, `a_write_to_a_slow_store_is_not_repeated_while_it_is_on_its_way`,
`a_replica_waits_for_a_store_that_is_slow_time_after_time` and `pages_leave_while_every_read_of_the_store_is_slow`. `python3 checks/slow_store.py NEW_FOLDER`, as root, is the whole case.

**What it cost.** While the store is slow, a leader that loses it altogether is replaced [up to 1.4 s later](leader-loses-a-slow-store.md), and a replica that has lost it takes as much longer to answer 503.

**Review.** etcd's leader was paused twice within 3 s, and the leading coordinator was then cut off from etcd, or paused together with etcd's leader, as a value crossed. In ten tries the page came within 1.2 s.
From reading, a leader that loses a slow store just after it has stored an alert waits up to 2.1 s more before it even tests the store, so the cost above can be 3.5 s. The longer fence [had a hole](paused-leader-with-slow-reads-pages.md), which is closed.
