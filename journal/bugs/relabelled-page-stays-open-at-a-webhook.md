# A page that is relabelled just before every coordinator dies stays open at a webhook

**Fixed.** Found by reading, by the author of [the pager's cells](../pager-cells.md).

**How it shows.** A page opens and leaves for a webhook. An edit of its rule's labels, or of a cell that they read, is stored. Every coordinator dies before the leader's next note, which is 20 ms to a second away.
The next leader sends the page again under the new labels, and the webhook's old copy stays open. Alertmanager's is swept.

**Cause.** Only the note says which labels a page was sent with, and a new page may leave ahead of the note.

**What was tried.** With no page leaving ahead of its note, the test passes, and so do 171 of the pager's 172 others. The one is `a_storm_runs_ahead_of_the_store_…`: while notes cannot be stored, a webhook then gets nothing.
Each page would also wait for one more write of the store. That is a late page for everyone against a stranded one after three rare events in a second, so it was taken back.

**Also weighed.** A change names its version of the rules, so a starting replica could parse that again. It names no version of a table, so half of the bug would stay.
An `id` that leaves the labels out would let a receiver drop the repeat, but would change the ids of pages that wait through an upgrade.

**The fix** takes both halves. The store already keeps each version of the rules that a change names, so a new leader parses that one again for the pages that its note lacks. That costs nothing unless an edit came after the note.
The store keeps no earlier row of a table, so a page whose labels read its row waits for its note before it leaves for a webhook. No other page does.

Putting the rules' templates in the note was weighed. In `cells` that is some 100 kB for a thousand rules, at up to 50 saves a second. In `cells/writing` it can be one edit ahead of the cells, which brings the bug back.

**A wrong guess:** that only the 5,000 pages which may go ahead to a webhook need their old labels. Alertmanager waits for no note. The pager's random test had always let a note through before an edit, and without that it failed on 6 of 300 seeds.
Five of those were this, and the sixth was [another bug](webhooks-summary-resolves-alertmanagers.md).

**What is left.** If the edit was of a row that the labels read, Alertmanager still gets the page again, and the first copy is swept.
Of 900 further seeds of that harsher test, 731 paged again at Alertmanager. No note was saved in it for 30 s, through a restore and seven terms, and it was not traced.

**Tests.** `a_page_that_is_relabelled_just_before_every_coordinator_dies_leaves_no_copy_open_at_a_webhook`, `a_page_keeps_the_labels_of_its_own_rules_through_edits_that_no_note_has_seen` and `a_page_whose_labels_read_its_row_leaves_for_a_webhook_only_once_a_note_has_those`.
