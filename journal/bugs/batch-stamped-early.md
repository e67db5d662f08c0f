# A site stamps a batch with a tick that had ended

**Fixed**, as far as reading can tell. This is finding AF of [the independent check](../independent-check.md), which has no script and was not seen again.

Found by [the outside check](../independent-check.md), as its finding AF, and then taken up by the outside review of `010f926`.

**How it showed.** At one site of one run, 7 batches had a tick that had ended about 2 ms before they were sent.

**The cause.** A node takes the fleet's time from the difference between its wall clock and its steady clock, once, and keeps it while it is within 100 ms of the leader's.
`machine_now` read the wall clock first. If the thread was put aside between the two readings, the node's time was behind by that long for the rest of its run.
That fits one site alone being early, and always by the same amount. Rounding explains up to 1 ms, which the judge allows.

**The fix.** The wall clock is read between two readings of the steady clock, and again if those are over 50 µs apart.

**The test** is `a_pause_between_reading_the_two_clocks_does_not_shift_their_difference`. **The cost** is one more reading of the steady clock.
Sites on different machines still differ by as much as [their clocks may](../../docs/internals/time.md).
