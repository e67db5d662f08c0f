# Keys that had long gone went on firing, because they outnumbered a query

**Fixed.**

Found by a sweep of the simulator, and then taken up by the outside review of `010f926`.

**How it showed.** In the plan `given-up-key-fires-on`, forty keys with no records waited to recover, and a query had room for only a few. They were FIRING whenever their turn came.

**The cause.** Their turns were more than a lease apart, so each wait lapsed for lack of findings and began again.

**The fix.** If a key's windows are empty at two cuts, and overlap, they were empty at every tick between. Such a wait does not lapse.

**The test.** The plan, which fails without the fix.

**What it cost.** Nothing. A key that still has records, and is cut less than once in a lease, is not watched, and its waits still lapse.
