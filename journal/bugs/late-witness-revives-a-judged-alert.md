# After a restore, a site that came back late could make an alert fire again

**Fixed.**

Found by the reviews of two fixes: for [a reminder that was replaced](reminder-is-replaced-before-it-is-handed-over.md), and for [a second leader after a restore](second-leader-forgets-a-restore.md).

**How it showed.** Two of the three sites that remembered an alert were away on maintenance when the store was restored. The alert was judged without them, and was over. One of them returned while another site was missing,
under the same leader or a later one, and the alert paged for its `keep_firing_for`.

**The cause.** The first site's reminder was kept until a second named the same alert. It was then passed over only if the rule's findings were whole at that moment, and not if they had been earlier.

**The fix.** An alert is struck from the reminders at hand as soon as it has been judged over all its sites.

**The limit.** Two sites that both return from maintenance with the same old reminder, while a further site is missing, were still believed. That has been [fixed since](two-late-witnesses-revive-a-judged-alert.md).

**The test.** `a_reminder_does_not_bring_back_an_alert_that_has_been_judged_since`.
