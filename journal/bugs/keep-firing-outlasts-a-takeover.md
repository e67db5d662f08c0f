# A takeover starts `keep_firing_for` again

**Open.** The simulator found it, with seed 6100000160 of `--dense`, under 1 timing of 12.

**How it shows.** A new leader restates FIRING for a key that has been back for over `keep_firing_for` and 3 s, and starts that wait again, which takes 2 s. There had been a rollback 9 s before.

Two of three coordinators had been paused for 14 s, so no tick was judged, and the key's wait had never begun. It ends 3.3 s after a majority is back, which the guarantees allow. So this may be the checker's mistake. It has not been seen on real processes. No fix has been tried. The plan `keep-firing-outlasts-a-takeover` is expected to fail, and does under 1 of its 12 timings.
