# For a moment, a cut trusts the wrong one of two processes of a site

**Open.**

**How it shows.** The plan `hung-site-is-seen-late-beside-its-clone`, which is timing 138 of `relay-drops-the-sign-of-life` and the first that still fails after [that fix](bug-relay-drops-the-sign-of-life.md). A site's disk hangs, a clone
of it starts, the leader's links to the sites are cut one way, and 1% of packets are lost. A rule is FIRING for 0.3 s on a cut that lacks some of that site's batches, and is then UNCERTAIN for the duplicate.

**Cause.** It is not traced, and no fix was tried.
