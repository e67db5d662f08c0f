# A shipper that seldom sent, and only malformed lines, was SAFE between its batches

**Fixed.** Found by a tester of [the fix that ends a refused body's doubt](one-late-line-or-refused-body-doubts-a-site.md).

**How it showed.** A shipper sent every 25 s, and its format broke for good. Beside a healthy source, the rule was SAFE again 17 s after each bad batch. That was first mended for named sources alone.

**Cause.** The others' good records counted against input with no name from the first tick of its silence.

**Fix.** They count only once it has been silent for twice its last pause, which is when a named source would lag. One refused body after a good batch has no such wait.

**Test.** `a_nameless_shipper_that_seldom_sends_and_is_always_malformed_stays_in_doubt_until_it_misses_its_turn`.

**Cost.** Two bad tries by hand, a minute apart, keep the doubt for two minutes. A shipper whose very first batch is bad has shown no pause, and is SAFE for a part of its first interval.
