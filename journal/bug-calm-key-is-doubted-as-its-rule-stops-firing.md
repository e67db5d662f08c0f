# Calm keys can be UNCERTAIN for a moment when a flooded rule stops firing

**Open.** The plan `calm-key-is-doubted-as-its-rule-stops-firing` is a known failure for lateness only. It showed in two of 16,000 fresh seeds (921005605 and 920008895).

**How it shows.** A rule has a key that is not watched, and its last firing key recovers while others are still open. The rule turns UNCERTAIN, and so do its calm keys, for 85 to 135 ms, until the open keys are settled.

**The cause.** It is a cost of [the fix for the rule's own untrue finding](bug-own-finding-comes-before-its-keys.md), which was the worse bug. Until the keys are settled the rule has no cut on which none is across, and a calm key's SAFE needs that cut.

**What is left to try.** The rule could stay FIRING until its keys are settled, as one does that has no flood. That was not tried. In a flood some key may always be open, so it could turn this delay into a FIRING that is served too long, and it needs a large sweep.

Seed 920010715 gives the same complaint, and is saved as `watched-key-is-doubted-for-an-instant`. It has not been shrunk, so its cause may be another.
