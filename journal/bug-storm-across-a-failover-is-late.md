# A storm that meets a failover is late

**Open.** This is the outside check's finding AL. It also covers `fleet_failovers` with `--customers 10000 --for 0s`.

**How it shows.** In `checks/storm.py`, thousands of customers cross just before the leader is killed. At `3369c8e`, 1,500 of them fired after about 3.2 s, on cores that were shared. Before the other fixes it was up to 0.9 s late,
and with 1% loss and 800 sites, on cores that were saturated, up to 2.9 s. That larger run has not been repeated.

**Cause.** It has not been traced. Every site names its failing keys again to the new leader before any is judged, as in [the simulator's plans](bug-state-outgrows-the-line.md).

**What was tried.** Nothing that was aimed at it. [A storm's sums now go unasked](bug-sudden-storm-is-late.md), and [a slow claim keeps its cut](bug-slow-claim-throws-away-a-cut.md).

**Test.** `python3 checks/storm.py NEW_FOLDER --expect-known-issue` prints the late customers, and fails only for something else. It takes three minutes and is not part of `test.sh`.
