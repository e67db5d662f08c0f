# After the store is lost, the pages that were open stay open at a webhook

**Fixed** by [the pager's cells](../pager-cells.md), for a receiver that acts on `SafezoneGeneration`. No node knows the lost ids, so only the receiver can close those pages. The test is `a_webhook_is_told_to_close_the_old_pages_only_once_it_has_every_new_one`.

The rest of this page describes the bug as it stood at `b222729a`.

The leader [resolves at webhooks what Alertmanager still holds](../lost-memory.md). With no Alertmanager, no node knows the old ids, and only the receiver can close such a page.
For that, `a_page_whose_store_is_lost_is_resolved_at_a_webhook_with_no_alertmanager` is expected to fail.

## As it was

Found by [the outside check](../outside-check-of-the-redesigns.md) at `a3951bd1`. It came with the label `incident`.

**How it shows.** The store is emptied, or put back from a backup that is older than some open incidents. Those page again under new ids, and resolve under them.
A receiver that matches by `incident`, as it is told to, keeps every old page open for good. Before pages had that label, the next resolution of the alert closed them.

**Why it is not a limit.** With only a webhook, no node knows the old ids. With an Alertmanager too, the leader reads them there and resolves them there, and could tell the webhook as well.

**To see it.** `python3 checks/operations.py NEW_FOLDER --trial lone-empty-store` fails in `the_webhook_is_told_by_each_deadline`. So do `empty-store`, `restored-store` and `lone-restored-store`, with 14 to 19 complaints each.
