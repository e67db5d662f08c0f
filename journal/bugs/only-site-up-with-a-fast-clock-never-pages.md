# The only site that is up never pages if its clock is fast

**Open.** Found by a tester of the fixes, with the script `only_site_up_with_a_fast_clock_never_pages`.

**How it shows.** A lone coordinator starts with a right clock, and its only running site is over a minute ahead. That site links and acknowledges records, but stays missing until a second site comes up. Those records then count as `lost_input`, so their crossing is never paged. Tickets do open.
It is the price of [a fix](one-slow-clock-sets-a-new-fleets-time-for-good.md) for a worse bug. ff81bee6 pages in 1 s.

**Cause, by reading.** `break_tie` in `clock/coordinator.rs` only presumes its own time, tells it to nobody, and borrows none that is so far ahead. So the two never share a tick.

No fix has been tried yet, and no test shows it.
