# One site could page on-call with a reminder that it had made up

**Fixed.** It came with the fix for [the recent backup](recent-backup-calls-a-firing-alert-safe.md), and was found in its review.

Found by a reviewer who tried to break the fix for [a recent backup](recent-backup-calls-a-firing-alert-safe.md).

**How it showed.** A lone coordinator restarted on an intact store. One site said that an alert had fired in an epoch just before the new term. The alert fired at once on calm sums, even with `for = "1h"`,
and went on for all of its `keep_firing_for`. The threat model allows a site no such thing.

**The cause.** Every start leaves a gap in the epochs, which looks just like epochs that were lost. The leader took one site's word, and for any rule.

**The fix.** Three sites are told, and it takes two of an alert's own sites to make it fire, or its only one. A reminder counts only for the rules that are given any.
One site alone can still make what is across UNCERTAIN in place of pending, once in a term, which is less than its silence does.

**The tests.** `one_site_that_makes_up_a_reminder_pages_nobody_and_leaves_no_doubt`, and `a_forgotten_alert_is_not_safe_although_one_site_has_lost_its_reminder`.

**The cost.** A third message when such an alert starts or stops firing, which two transcripts show. An alert that has only two sites needs the reminders of both.
