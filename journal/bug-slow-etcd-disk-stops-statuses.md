# A slow disk under etcd stops statuses

**Open.** The weakness is old, and the fixes to paging have made it worse. They stay, since they mend pages that were lost.

**How it showed.** While a machine's syncs took 100 to 360 ms, every replica answered 503 for 4 to 12 s, and pages were up to 8 s late. With 190 ms added to each of etcd's syncs,
the longest gap between answers was 21 to 25 s of the 25, against 6 to 9 s for the last release.

**The likely cause.** A status gives its read of the store 250 ms, and etcd answers no read while it syncs. The pager now writes many more notes: in one run of 30 s there were 25 of its state,
30 of its progress, and 41 questions and answers about who can reach a receiver. So etcd is always syncing. Each commit also outlasts the 300 ms after which a leader falls silent,
and the standbys' claims add more writes.

**What was tried.** Each of these left the gap over 21 s, so none was kept: not reading the store for `/readyz`; not saving the times of outages; both; and making no extra commits while the pager
waits for a store that was already slow. The next thing to try is fewer notes while writes are slow, and a patience for reads that follows the store's own delay.

**Test.** `python3 checks/slow_store.py NEW_FOLDER`, as root, is expected to fail. It takes 40 s and is not part of `test.sh`.
