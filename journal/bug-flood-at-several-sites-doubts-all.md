# A large flood puts every calm customer in doubt while it lasts

**Open.**

**How it shows.** The trial `floods` of `checks/operations.py`, with seed 3222. Three sites each turn away 12,000 made-up keys. Every old customer is then UNCERTAIN until the flood has left the window, and an
alert with `for` was 4 s late. The guarantees allow a doubt only about the keys that found no room.

**Cause.** This is from reading. The leader tells the replicas which keys are unwatched, as hashes. A set holds 32,768 and then stands for every key, and the leader joins all sites' sets into one.

**What was weighed.** A higher bound only moves the limit, and each leader's view would have to carry it. The mend is to say which keys *are* watched once that is the shorter list, or to ask the sites about a key that is looked up. Neither was built.

**Test.** `floods_at_several_sites_cast_no_doubt_on_an_old_key` in `key_set.rs`, which is expected to fail.
