# After two failovers in a row, a partial finding paged before its `for` was over

**Fixed.**

Found by the outside review of `010f926`.

**How it showed.** In the plan `partial-finding-pages-early`, it paged after 3 s of 6.

**The cause.** A new leader dates a silent site's absence from a lease after its mark. A leader that had never heard the site passed on its predecessor's mark, which could be 10 s old already.

**The fix.** The absence is dated those 10 s later, and never later than now.

**The test.** The plan, which fails without the fix.

**What it cost.** After a failover, the wait of a partial finding that had not begun yet can start up to 10 s later.
