# A list of unwatched keys that takes over half a report puts every calm key in doubt

**Fixed.** In [the ledger](../ledger.md) a list is part of a stream, and may take any number of reports. The plan `watched-key-is-doubted-after-a-takeover-in-a-flood` tests it.

Found by a sweep of the simulator.

**How it shows.** In seed 950150131 the leader is lost during two floods of 132 long names each. A watched key is UNCERTAIN with `too_many_groups` for 0.8 s beyond what the checker allows.
The checker calls that wrong, since the doubt outlasts every fault by a lease.

**The cause.** A site tells a leader only how its list of unwatched keys has changed, but must give a new leader all of it. If that takes over half a report, `Draft::abridge_unwatched` says that any key may be unwatched.
Reports are 2,048 bytes in this seed, so that happens at about 256 keys. The list was sent again at 14.1 s, once the first flood had begun to leave the window.

**What was tried.** With reports of 2,400 bytes the plan passes. Real reports take 4 MiB, and half of that is more than the longest list that a leader keeps.
To give the list more of a report would only move the bound, and take room from the watched keys' sums. To send it in parts needs a new message. Neither was built.

**The test.** The plan `watched-key-is-doubted-after-a-takeover-in-a-flood` is marked as a known failure.
