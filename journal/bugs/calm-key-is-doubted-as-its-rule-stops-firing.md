# Calm keys were UNCERTAIN for a moment when a flooded rule stopped firing

**Fixed.** It showed in two of 16,000 fresh seeds (921005605 and 920008895).

Found by a sweep of the simulator.

**How it showed.** A rule has a key that is not watched, and its last firing key recovers while others are still open. The rule turned UNCERTAIN, and so did its calm keys, for 85 to 135 ms, until the open keys were settled.

**The cause.** It was a cost of [the fix for the rule's own untrue finding](own-finding-comes-before-its-keys.md). Until the keys are settled the rule has no cut on which none is across, and a calm key's SAFE needs that cut.

**The fix.** The rule stays FIRING until its open keys' query is answered, as one does that has no flood. It does not wait if some key has been left out of a query, since that could go on for as long as the flood.
In that case its calm keys can still be UNCERTAIN until the next query is answered.

**What it cost.** The end of a flooded rule's own FIRING comes one round trip later. Its keys' changes and pages do not wait.

**The tests.** The plans `calm-key-is-doubted-as-its-rule-stops-firing` and `watched-key-is-doubted-for-an-instant`, which were known failures.

**Review.** By reading, a flood in which some key is always open cannot keep FIRING up. Open keys get a query before the next round, its answer settles them, and a key that does not fit ends the hold at once.
Seeds 950076377 and 950096722 were this bug. Shrunk, they failed before the fix, and pass under 20 timings each.
