# A new leader replaced a site's reminder before it had read it

**Fixed.**

Found by a tester who tried [variants of the fixed bugs](../variants-of-the-fixed-bugs.md) on real processes.

**How it showed.** Two regions fired, and stayed short of `recover_at`. The store was emptied, and the labels were put back. In 4 of 184 such trials on real processes, one region was then SAFE.

**The cause.** Two sites handed over their reminders, which brought back the alert of a rule over the whole fleet. The leader at once told that rule's third keeper of it, although that site had yet to answer its first order. A site lists its alerts only to a term that is later than theirs.
The new reminder replaced the old one, which also named the site's region. That alert then lacked its second witness.

**The fix.** The leader sends no reminder to a site that has not reported in its term. It tells that site when it does.
A first attempt waited only for any report, and 4 of 274 trials still failed: a site's first report to a new leader is of the old term.

**The test.** The story `a_site_keeps_its_reminder_until_the_new_leader_has_heard_from_it`. On real processes, none of 568 trials failed with the fix.

**What it cost.** Nothing.

**Review.** A site that is passed over is told at its first report in the term, and a reminder that it keeps meanwhile counts only if the store lacks its epoch. Reading the code for stale reminders found [an older bug](late-witness-revives-a-judged-alert.md), and none in this fix.
