# The marks of retired sites could make a claim too large for etcd

**Fixed.** It came with [the fix that keeps those marks](retired-site-loses-its-mark.md), and was never released.

Found by a reviewer of [the fix that keeps retired sites' marks](retired-site-loses-its-mark.md).

**How it showed.** A reviewer asked whether what is kept is bounded. In a test, sites came and went under new names, and every edit was accepted until a claim no longer fitted into one request to etcd. Nobody could have led then.

**The cause.** The check that refuses a fleet which is too large allowed for the marks of members only.

**The fix.** It also allows 40 bytes for each retired site that has a mark. That is less than for a member, so sites can always be retired.

**The test.** `sites_are_refused_before_the_marks_of_retired_ones_outgrow_etcd`, which fails without the fix.

**What it cost.** A fleet can have had some 20,000 different names. Beyond that, new sites must take the names of retired ones, or room must be made in the rule file or the labels. The error says so.
