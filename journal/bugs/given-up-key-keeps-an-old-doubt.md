# A key that had been given up kept its whole rule UNCERTAIN

**Fixed.**

Found by the outside review of `010f926`.

**How it showed.** In the plan `given-up-key-keeps-an-old-doubt`, every calm key stayed UNCERTAIN for a duplicate site that had long gone.

**The cause.** A doubt marks every alert until its next cut. A key that there is no room for may never be cut again, and the rule went by its mark.

**The fix.** The rule no longer goes by the marks of keys that are given up. Those are not watched, and are answered UNCERTAIN for that reason.

**The test.** The plan, which fails without the fix.

**What it cost.** Nothing.
