# While one site took no records, a second incident paged nobody

**Fixed.**

Found by a tester who tried to break the fix for [a page that resolved when the failing site stopped taking records](blocked-site-resolves-page.md). That fix caused it, and no release has it.

**How it showed.** One site failed for a few seconds, and a healthy one then began to refuse every batch. Five windows later the first site failed again, and none of five rules paged.
The same happened with one site missing and another late, and after a restart of the coordinator during `keep_firing_for`.

**The cause.** The fix withheld a partial finding that was back while a site was blocked or the rule was blind, since the failures might only be unseen. Either can last for ever.
So the first incident never turned, and the pager took the second for more of the same.

**The fix.** Those two parts are undone. [The part for edits](edit-resolves-partial-page.md) stayed at first, and was [undone too](takeover-swallows-next-page.md).

**What was considered.** The pager could keep the page open, and page anew at a crossing that follows a withheld stretch. But it cannot tell such a stretch from any other status with no `partial`,
so it would page twice for ordinary incidents. And if the open page is itself a partial finding, sending it again notifies nobody. This was not built.

**The cost.** Two bugs are open again: a page can resolve early [when the failing site is blocked](blocked-site-resolves-page.md), or [when its rule goes blind while a site is missing](blind-partial-page-resolves.md).

**The test.** `an_incident_can_end_although_input_stays_blocked_or_late` fails without the change.
