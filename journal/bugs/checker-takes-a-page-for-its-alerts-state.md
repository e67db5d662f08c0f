# The checker takes a page for its alert's state

**Open.** Found by [fresh seeds](../sweeps-of-every-kind.md), in 9 of 11,260. It is the checker's mistake in the four that were traced.

**How it shows.** The checker says that a key is SAFE although it "was firing, and is not back", or FIRING although "its `for` was not over".

**Cause.** A page can now be kept after its alert has recovered, or be withheld while it fires. `findings.rs` still reads a status's `incident` as the state of the alert.
So it misses a recovery whose page was kept, and calls the next wait of `for` a wrong SAFE. It also sees a recovery where a withheld incident was only held.
At `e110ca23` those four plans give the same statuses up to that instant, with other incidents, and pass.

**Fix.** None was tried. It would let the checker accept more, so it needs a record that tells the two apart, and a review.

**Tests.** The plans `6300101046-dense` and `6300101180-dense` are expected to fail.
