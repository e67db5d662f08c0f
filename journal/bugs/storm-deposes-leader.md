# A large storm had a healthy leader replaced

**Fixed.** Its reproduction is `storm_deposes_leader`. It also covers the terms that began with no fault in `firing_flood_delays_other_pages`, whose [late pages had other causes](firing-flood-delays-other-pages.md).

Found by the outside review of `010f926`.

**How it showed.** At 800 sites, 5,000 customers failed at once. In about one run of two the standbys deposed the leader, and its successor had to take everything in again.

**Cause.** One step of the protocol's thread can take 0.8 s, and the standbys wait 0.4 s for a heartbeat.

**Fix.** While that thread is busy, another sends the heartbeat for it (`stand_in.rs`), with no read lease, and for 2 s at most. It stops with the process, and never speaks for a leader that is idle and has
chosen silence. The work in a step is still not bounded. The reproduction passed five times running on an idle machine, and the other rule's slowest change in the first three took 1.7 s.

**Tests.** Those in `stand_in.rs`. They test the new part, so they cannot be run on the old code, where the reproduction is the evidence.

**Cost.** A leader whose protocol thread alone hangs, or that loses the store while it is busy, is replaced up to 2 s later than before.
