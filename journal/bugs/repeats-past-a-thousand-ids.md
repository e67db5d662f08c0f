# A page can come again after more than 1,000 others

**Fixed** by a requirement: a receiver remembers each alert's last id. The allowance of 1,000 ids is withdrawn, and a restart of every coordinator no longer repeats what fires. The test is `a_takeover_or_a_restart_of_every_coordinator_repeats_nothing`.

The rest of this page describes the bug as it stood at `b222729a`.

Known as "Repeats past 1,000 ids". Found by the outside review of ff81bee6, by reading.

**How it shows.** A receiver takes a page, and its answer is lost. If it remembers only the last 1,000 ids of all alerts, it can take the next try for a new page.

**Why the sender cannot mend it.** It must try that page until it is answered, and must not hold back other groups' pages for it. If answers to that one page keep being lost, any number of others pass, however often progress is recorded.
A receiver that keeps each alert's last id, as [the reference](../../docs/reference/webhooks.md) asks, is not affected.

**After a restart of every coordinator.** The new leader cannot tell its store from a backup, so it [sends each open page again](coordinator-restart-pages-a-webhook-again.md) under its own id, however old that is.
This is what `checks/every_key.py --seed 41 --down` and the story `bystander_and_leader_die_in_a_storm` of `checks/stories.py` fail for. In a record of the first, all five such repeats came just after the restart, 109 to 115 s after their pages.
ff81bee6 passed those checks, since it gave each repeat a new id, for which every receiver paged again.
Repeating only the last 1,000 would leave an older incident without a page, if the store is a backup and the receiver has had its resolution. That is worse, so it was not built.

**Tests.** `a_page_whose_answer_is_lost_comes_again_within_a_thousand_ids` and `a_cold_start_repeats_no_page_after_a_thousand_others` are expected to fail.
