# The first storm after calm is late if the leader's direct links die

**Fixed.** In [the ledger](../ledger.md) the leader sends three bytes for a key, and no name. `keys_fire_in_time_although_the_leader_is_cut_off_as_it_fetches_megabytes_of_names` tests it. The run on real processes has not been repeated.

Found by a tester who tried to break that fix, on real processes.

**How it shows.** On a fast line, 100 keys cross, and the leader's direct links to 12 sites go dead as it sends their names. Both standbys still reach the sites, so the keys are due within 3 s.
They fired after 3.29 to 3.35 s in three runs. It was 2.20 and 2.27 s before that fix, 3.32 and 3.40 s at `010f926`, and 1.67 s with the links up. With 300 and 1,000 keys too, it was 1.1 to 1.2 s later than before the fix.

**The cause**, by reading. The leader repeats no more orders than four times what its line has been seen to carry, or 48 KiB, and a calm leader has seen next to nothing. It fetches a name once and sends it to every site,
so beyond four sites the fetch cannot prove enough. Here 10 KB of names are 120 KB of orders.

**Why the fix stays.** The jam that it ended kept a key SAFE for 12 s past its deadline, with no fault at all. This is 0.3 s late, and takes a fault at just that moment. No other bound has been tried.

**The test.** `keys_fire_in_time_although_the_leader_is_cut_off_as_it_sends_megabytes_of_names` is expected to fail. It shows the same wait for orders that are over the bound, with more names. The case of 100 keys has no test of its own, since it takes more sites than the three that those stories have.
