# Waiting for links that heal made a partial finding late

**Fixed.**

Found by a sweep of the simulator.

**How it showed.** One of two missing sites returned, and a key's partial finding came up to 0.5 s after its deadline (seeds 900009335, 900010592 and 880001177).
It was a cost of [the 1.2 s that the other sites are given to follow](healing-links-page.md).

**The cause.** There were two. A finding that was put off could not start a wait, so `for` began only after those 1.2 s. And the cut that makes up for it was asked for at a tick that was yet to come,
as after a doubt, although the sites could answer for the last one.

**The fix.** A finding that is put off starts a wait, though it still pages nobody. The cut that follows is of the last judged tick.

**The test.** The plans `healing-links-put-off-a-wait`, `put-off-finding-waits-for-a-later-tick` and `partial-finding-is-late-beside-a-hostile-site`. All fail without the fix.

**What it cost.** Nothing.

**How it was attacked.** A reviewer read for a page that comes early. A finding that is put off names no cut, so it cannot end a wait, and it starts none at a tick from before the last site went missing.
