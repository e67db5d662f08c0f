# After a restore, a page whose labels have since been edited is repeated, and is not resolved

**Fixed** by [the pager's cells](../pager-cells.md). Old pages are found by their annotations, whatever their labels or rule. The one repeat is a stated bias. The tests are `what_still_fires_pages_once_more_and_then_its_old_page_resolves_whatever_its_labels_are` and `an_old_page_with_no_successor_stays_open_until_the_store_says_that_it_may_end`.

The rest of this page describes the bug as it stood at `b222729a`.

Found by a tester of the operator's tools, with the scenes `owner` and `confirmed_away`.

**How it shows.** A key pages with its row's owner as a label, and the row then gets another owner. The store is restored from before the incident, and mended. If the incident goes on, it pages again.
The old page resolves at Alertmanager only after 15 minutes, as one that nobody repeats, and never at a webhook. The same goes for the page of a rule that `store confirm` removes.

**Cause.** Two fleets can have one name, so a forgotten alert counts as ours only with exactly the labels that it would get now. But an open page keeps those that it began with.

**What failed.** An alert with our name, our rule and an id that the store lacks counted as ours once nobody had repeated it for 30 s, and webhooks were told of any that was abandoned. That passed `owner`.
But a new store lacks every earlier id. A tester of the fix, with the scene `namesake`, had a new fleet resolve the true page of a namesake that was down for 45 s, or whose clock was 40 s behind.
The alert was then on its books as over, so it went on resolving it after the other fleet was back. That is worse than this bug, and the fix was undone.

**What is left to try.** The same only after a restore that the sites have proved, and with the 30 s measured by an `endsAt` that stands still.

**Tests.** These are expected to fail: `a_forgotten_page_whose_labels_have_since_been_edited_is_resolved_unless_a_namesake_repeats_it`, `the_forgotten_pages_of_a_rule_that_is_gone_are_resolved_at_the_webhook_too` and
`an_incident_that_goes_on_through_a_loss_of_the_store_is_one_page_although_its_labels_were_edited`.
