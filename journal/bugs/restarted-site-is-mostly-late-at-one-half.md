# A site that turns half of its records away can make its rules UNCERTAIN when it restarts

**Fixed.** The site and the simulator now judge the same ticks, those that a start does not seal among them, and the site saves its spells [as gaps](../gaps.md).
The plans `restarted-site-is-mostly-late-at-one-half`, `restarted-site-at-one-half-doubts-a-slow-alert` and `site-at-one-half-doubts-a-key` pass with no known failure. They are seeds 950074005, 950027826 and 960201164.
The checker changed at about the same time, and the plans were not run with each change alone.

What follows was written while it was open.

Found by a sweep of the simulator.

**How it shows.** A site turns away half of its records as late, which is right at the threshold of "most", and restarts. Its first report says that most were late. The rule is UNCERTAIN with `late_records` for up to 4.5 s
longer than the checker allows. Nothing is SAFE that should not be.

**The cause.** It is traced only as far as that report. The simulator notes that a site is mostly late as it seals each tick, but not for the ticks that it seals while it starts. So the site may be right at first,
and the record wrong. That does not explain why the doubt lasts for several beats.

**What was tried.** The plans were shrunk. No fix has been tried.

Seed 960201164 shrinks to the same one half with no restart, and a key that is in doubt for 66 ms too long. It is the known failure `site-at-one-half-doubts-a-key`, and is not traced.
