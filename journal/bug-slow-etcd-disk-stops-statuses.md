# A slow disk under etcd stops statuses

**Open.** It has no test yet, and no fix has been tried.

**How it showed.** While a machine's syncs took 100 to 360 ms, every replica answered 503 for 4 to 12 s, and pages were up to 8 s late. With 190 ms added to each of etcd's syncs,
the longest gap between answers was 24 s and 22 s in two runs, against 8 s and 6 s for the last release.

**The likely cause.** It has not been traced. A status gives its read of the store 250 ms, and may have to wait for a read that is already under way. Since
[readiness reads the store](bug-ready-without-the-store.md) twice a second, by the same `Store::confirm`, there often is one.

**What to try.** Have `Replica::keep_reading_store` read the head by itself, or only when no other read has been made lately.
