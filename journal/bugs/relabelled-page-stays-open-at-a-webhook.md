# A page that is relabelled just before every coordinator dies stays open at a webhook

**Open.** Found by reading, by the author of [the pager's cells](../pager-cells.md).

**How it shows.** A page opens and leaves for a webhook. An edit of its rule's labels, or of a cell that they read, is stored. Every coordinator dies before the leader's next note, which is 20 ms to a second away.
The next leader sends the page again under the new labels, and the webhook's old copy stays open. Alertmanager's is swept.

**Cause.** Only the note says which labels a page was sent with, and a new page may leave ahead of the note.

**What was tried.** With no page leaving ahead of its note, the test passes, and so do 171 of the pager's 172 others. The one is `a_storm_runs_ahead_of_the_store_…`: while notes cannot be stored, a webhook then gets nothing.
Each page would also wait for one more write of the store. That is a late page for everyone against a stranded one after three rare events in a second, so it was taken back.

**Also weighed.** A change names its version of the rules, so a starting replica could parse that again. It names no version of a table, so half of the bug would stay.
An `id` that leaves the labels out would let a receiver drop the repeat, but would change the ids of pages that wait through an upgrade.

**Test.** `a_page_that_is_relabelled_just_before_every_coordinator_dies_leaves_no_copy_open_at_a_webhook` is expected to fail.
