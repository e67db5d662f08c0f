# A blind rule was SAFE for a moment when a site was retired

**Fixed.**

Found by a sweep of the simulator, and then taken up by the outside review of `010f926`.

**How it showed.** In the plan `blindness-leaves-with-its-site`, no record had the fields of `by`, and a key was answered SAFE just after the site that was named for that had left.

**The cause.** The blindness was dropped with its site, before any other site with such records could take its place.

**The fix.** It is dropped only after that.

**The test.** The plan, which fails without the fix.

**What it cost.** Nothing.
