# After etcd was restored, every finished incident paged again

**Fixed.** Its reproduction is closed, and the pager now keeps [cells](../pager-cells.md), and replays nothing. What [a generation](../generations.md) repeats is a stated bias.

## Before that

Its reproduction is `restored_store_replays_pages`.

Found by the outside review of `010f926`.

**How it showed.** etcd was put back from a snapshot while the coordinators ran. The webhook was sent `firing` for each incident since.

**The cause.** A claim restates the log from the coordinator's copy, but the notes stay old. The new leader replayed its history on the old note.

**The fix.** The store remembers the term whose claim found a record or a term missing (`Store::mended_in`). On a note from before it, the leader keeps only each alert's last page, and pages again what fires. That no longer rests on 2 s having passed without a leader, so a store that is put back quickly drops no page. The doubt is saved, and outlasts a failover.

**The test.** `a_store_that_is_put_back_pages_no_finished_incident_and_pages_again_what_fires`, `a_wiped_store_takes_no_copy_back_and_the_next_claim_mends_it`, and the randomised test.

**What it cost.** The receiver gets the resolution of each such alert again. An incident that was over before any leader could page it is told only as resolved.

**Late writes.** A write of a note that had been given up could land after a later one. If that put the record of deliveries back, pages were repeated. Each write now has a number, and the store refuses one that is not the latest: `a_write_that_was_given_up_puts_no_earlier_note_back`.
That costs etcd one small key for each note, and a second request for the first write of each.

**Review.** Real etcd was restored, and the coordinator that mended it was killed as it read the notes. Its successor paged all three finished incidents again, since only the dead one knew of the restore. Each claim now carries the last term that mended the store, in a new field that 010f926 skips. The same run then gave one resolution and no page. `a_wiped_store_takes_no_copy_back_and_the_next_claim_mends_it` checks that the other replicas know.
